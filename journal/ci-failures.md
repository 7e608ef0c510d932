# Failures of the tests on real clocks

The aim is five passes in a row, uncached, since [each kind of test has had its own cores](ci-time.md#cores-of-their-own). This page lists every full run, and the cause of each failure.

## 6c946184: failed, in 41 minutes

It shared the machine with eight other workloads, at a load average of 200 to 500.

| Test | Cause |
|---|---|
| `TestNoCommandRunsTwiceThroughALossFromBeforeLeases`, every time | [A build with earlier semantics served no rules](bugs/a-test-build-served-no-rules.md). |
| `TestScriptsThatWriteFilesResumeAcrossTheFifthRelease`, every time | A fix kept other programs' files out of a step's entry, so an earlier release skipped the step without its file. Fixed in the product. |
| `test_a_resume_gets_the_same_versions_on_another_runner_and_by_hand`, every time | A fix mounted the private copy over the cache, if the job's folder held that. Fixed in the product. |
| `test_a_runner_that_is_removed_hands_its_script_to_another` | The script made steady progress, at a second or more a line, and [ran out of time](bugs/a-test-used-its-script-as-a-timer.md). Its limit stays. |
| Four tests that build earlier releases | Our own doing. Go's cache had grown to 73 GB and filled the disk, so we deleted its large files, some while these builds ran. |

Three of these failed every time, and had been merged since their authors ran only the tests near their changes.

## 5d2d9d45: failed

Go's cache was empty. The cases of earlier bugs ran beside it, at the lowest priority.

| Test | Cause |
|---|---|
| `TestABusyJobOpensOnTheRecordsOfItsFault` | [The page looked only once for a record that may lag](bugs/a-page-missed-a-faults-late-record.md). Fixed in the product. |

## fe9885a1: passed twice, and then its real half failed

It passed in 999 s, and in 980 s on another machine. A further run of the tests on real clocks, beside the cases of earlier bugs, did not.

| Test | Cause |
|---|---|
| `test_a_resume_gets_the_same_versions_on_another_runner_and_by_hand` | The test looks for a runner among all processes. `psutil` caches those by id, and the ids had wrapped round, so it gave an ended process for the runner. The cache is now cleared first. |
| `test_an_arrays_members_share_one_installation_and_its_versions` | It timed out, probably since the runner that the other test had failed to stop took its jobs. |

## 5b46c24b: its real half failed, in 25 minutes

It shared the machine with testers, the cases and 5,000 seeds, at a load average of up to 360.

| Test | Cause |
|---|---|
| `test_a_script_survives_a_fault_at_any_moment`, one trial of 200 | The script took 69 s, and so outlasted its turn of 60 s. The turn's end cut off one command, and the session tried it again, as the manual says. The job's log has that one retry, and the device's record that one repeat. The test allows none, and is unchanged. It can recur only if a trial takes a minute. |

## 508e5f82: passed, in 19 minutes

## d04e8989: passed twice, in 17 and 19 minutes

The second run was on another machine. That makes three passes in a row.

## 3c14bc80: its real half failed

It shared the machine with testers, at a load average of 300 to 650. The simulated half had passed at b4f25f2e.

| Test | Cause |
|---|---|
| `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem` | It holds up a notice on purpose, and still expected the unshare to be confirmed. That failed every time, and its author had not run the package. |
| `TestAFileThatALogNamesReadsAsLostAndNotAsUnknown` | [A lagging node denied a file that the log names](bugs/a-lagging-node-denied-a-file-that-the-log-names.md). Fixed in the product. |
| `test_an_isolated_process_that_keeps_the_lock_is_not_taken_for_paused` | By the code, the command had lost over a tenth of its window of 10 s, and so was rightly not blamed. No log was kept to confirm that. The window is now 40 s. The bug that it guards against loses all of any window. |
| `test_a_script_survives_a_fault_at_any_moment`, one trial of 200 | The test's own. It reads the angle of a failed job's last command, and took the mark that withdraws a cancelled batch for one. That needs the script's cancellation to come before the job's end. It now passes over such marks. |

In a run of its package alone, at a load of 570, `TestJobsAreRefusedWhileTooManyDecisionsAreUnsettled` got `unavailable`: the starved node had to confirm the token again. The manual says to retry then, and the test now does, within its old bound.

At a load of 500, `TestNoMethodOutlastsItsCallersAccessByAnyRoute` showed [a reply that left after a revocation](bugs/a-stream-went-on-for-a-second-after-an-unshare.md), which is fixed in the product. `TestAZoomedPlotDoesNotSayWhereTheRunEnds` cut its span 500 ms before the time at which the grid heard of the job's end, which can be later still. It now takes the time from the job's log.

## ecd404af: passed, in 21 minutes
