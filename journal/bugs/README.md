# Bugs

Each page says how a bug showed, its cause, its fix and its test. It is listed under the folder of the first test that it names.
`scripts/index-bugs` writes this index.

## `client`

- [A Send was acknowledged in another message's place](a-send-that-took-anothers-place.md)
- [A client file's link was replaced, and not the file](a-client-files-link-was-replaced.md)
- [A failed Send whose retry doubled it](a-failed-send-that-doubled.md)
- [A long session could not get over a gap](a-long-session-could-not-get-over-a-gap.md)
- [A reply could fall between the log and the tail](a-reply-fell-between-the-log-and-the-tail.md)
- [A request id made `send` print a later reply](a-request-id-made-send-print-a-later-reply.md)
- [A session that was closed from its callback](a-session-closed-from-its-callback.md)
- [One node with an old certificate](one-node-with-an-old-certificate.md)
- [Revoking one's own token seemed to fail](revoking-ones-own-token-seemed-to-fail.md)
- [`commands` and `rerun` failed on a long stream](commands-failed-on-a-long-stream.md)

## `internal/api/access`

- [A crash lost the summary of reads](a-crash-lost-the-summary-of-reads.md)
- [A job's token could act as its owner](a-jobs-token-could-act-as-its-owner.md)
- [A node without a majority took two seconds to refuse](a-refusal-took-two-seconds.md)
- [A removed runner read and cancelled new jobs](a-removed-runner-read-new-jobs.md)
- [The access log only counted reads](the-access-log-only-counted-reads.md)

## `internal/api/gateway`

- [A batch's results took the room to send them](a-batchs-results-took-the-room-to-send-them.md)
- [A call and its retry differed if a service passed the address on](an-address-passed-on-by-a-service.md)
- [A call got the reply to another job's message](a-call-got-another-jobs-reply.md)
- [A called service was not heard, and then an uncalled one was](a-shared-service-is-not-heard.md)
- [A demotion was confirmed in silence](a-demotion-was-confirmed-in-silence.md)
- [A dependent's results counted as its arguments](a-dependents-results-counted-as-arguments.md)
- [A failed look-up passed for a refusal](a-failed-look-up-passed-for-a-refusal.md)
- [A hold of a large study gave up halfway](a-hold-of-a-large-study-gave-up-halfway.md)
- [A job could not be continued once its project was gone](a-continuation-named-a-lost-project.md)
- [A job that was shared with a project was not kept for its continuation](a-job-shared-with-a-project-was-not-kept-for-its-continuation.md)
- [A lagging node showed an ended job as running](a-lagging-node-showed-an-ended-job-as-running.md)
- [A late attempt undid a later change](late-attempt-of-a-change.md)
- [A late change came back in an earlier job of a study](a-late-change-came-back-in-an-earlier-job.md)
- [A late retry to a job that had ended](late-retry-to-an-ended-job.md)
- [A late retry to many ended jobs was never acknowledged](a-late-retry-to-many-jobs-was-never-acknowledged.md)
- [A late watcher heard an older state after a newer one](a-late-watcher-heard-an-older-state.md)
- [A late watcher missed a job that was shared after its end](a-late-watcher-missed-a-share.md)
- [A later reply for a lost one](a-later-reply-for-a-lost-one.md)
- [A leaver's plain token and jobs kept their project](a-leavers-jobs-kept-their-project.md)
- [A login in a browser got no refresh token](a-browser-login-got-no-refresh-token.md)
- [A logout left its refresh token valid](logout-left-the-refresh-token.md)
- [A member escaped her project's quota by logging out](a-logout-escaped-a-quota.md)
- [A member with many tags could not be unshared](a-member-with-many-tags-stayed-shared.md)
- [A new stream of replies began in the past](a-new-stream-began-in-the-past.md)
- [A plain token kept a leaver's projects](a-plain-token-kept-a-leavers-projects.md)
- [A reading of missed replies could stop short](a-recovery-of-replies-stopped-short.md)
- [A recovery revived a leaver's schedules](a-recovery-revived-a-leavers-schedules.md)
- [A refused person's schedules ran on](a-refused-persons-schedules-ran-on.md)
- [A replay called a lost majority an internal error](a-replay-called-a-lost-majority-a-bug.md)
- [A restore started a leaver's schedules again](a-restore-started-a-leavers-schedules-again.md)
- [A resumed watcher saw a job go backwards](a-resumed-watcher-went-backwards.md)
- [A retry read a long log anew](a-retry-read-a-long-log-anew.md)
- [A retry was refused once its job's payer had changed](a-retry-is-refused-after-a-change-of-payer.md)
- [A revocation that failed a whole batch](a-revocation-that-failed-a-batch.md)
- [A revoked token wrote through a pipe](a-revoked-token-wrote-through-a-pipe.md)
- [A rival split a change to a study](a-rival-split-a-change-to-a-study.md)
- [A script read a third researcher's traceback](a-script-read-a-third-researchers-traceback.md)
- [A script's state was never confirmed on an idle cluster](a-script-was-never-confirmed-on-an-idle-cluster.md)
- [A script's status was confirmed by a look from before the question](a-status-was-confirmed-by-an-earlier-look.md)
- [A send took the number of a saved one](a-send-took-the-number-of-a-saved-one.md)
- [A service that was newer than its caller was not heard](a-newer-service-was-not-heard.md)
- [A slow neighbour made an interrupted script read as running](a-neighbour-kept-an-interrupted-script-running.md)
- [A sound archive left changes unconfirmed](a-sound-archive-left-changes-unconfirmed.md)
- [A stranger kept an expired script](a-stranger-kept-an-expired-script.md)
- [A stranger's reply ended a session's stream](a-strangers-reply-ended-a-stream.md)
- [A stream was not told of a loss on a lane that lagged](a-loss-on-a-lane-that-lags.md)
- [A stream went on for a second after an unshare](a-stream-went-on-for-a-second-after-an-unshare.md)
- [A test listened before its gap was whole](a-test-listened-before-its-gap-was-whole.md)
- [A test of damage failed a replay that it did not mean](a-test-of-damage-failed-a-replay.md)
- [A wait for room held up a cancellation](a-wait-for-room-held-up-a-cancellation.md)
- [A waiting job's replies were read without its services'](replies-of-a-waiting-job-lacked-its-services.md)
- [A watch that fell behind read every job](a-watch-that-fell-behind-read-every-job.md)
- [A watcher heard of an ended job as running](a-watcher-heard-an-ended-job-run.md)
- [An ended job's services went unheard](an-ended-jobs-services-went-unheard.md)
- [An expired caller ended a stream of replies](an-expired-caller-ended-a-stream-of-replies.md)
- [An operator's act bore no name](an-operators-act-bore-no-name.md)
- [An unshare did not say that it was unarchived](an-unshare-did-not-say-that-it-was-unarchived.md)
- [An upgrade read as a recovery](an-upgrade-read-as-a-recovery.md)
- [Answers that nobody read](unread-answers.md)
- [Compressed logins starved a node](compressed-logins-starved-a-node.md)
- [Early messages that filled a lane](early-messages-that-filled-a-lane.md)
- [Ends that a watcher missed](ends-that-a-watcher-missed.md)
- [Five of Go's tests raced a short stall](five-go-tests-raced-a-short-stall.md)
- [One busy lane refused a researcher's messages to all](one-busy-lane-refused-messages-to-all.md)
- [One of two unshares did nothing](one-of-two-unshares-did-nothing.md)
- [One request id named two jobs](one-request-two-jobs.md)
- [Replies from a stranger's job](replies-from-a-strangers-job.md)
- [Replies outlasted unsharing](replies-outlasted-unsharing.md)
- [Replies vanished while a job was unshared](replies-vanished-while-a-job-was-unshared.md)
- [Retries that returned another reply, or none](retries-with-another-reply.md)
- [Schedules, shares and quotas outlasted the grace](schedules-and-shares-outlasted-the-grace.md)
- [Small inputs decoded to gigabytes](small-inputs-decoded-to-gigabytes.md)
- [Stale word of the lanes called a job running](stale-word-called-a-job-running.md)
- [The page's search took a field for a name](the-page-took-a-field-for-a-name.md)
- [The retry of a dependent needed its source](a-dependents-retry-needed-its-source.md)
- [Two repeats of changes to arrays were refused](two-repeats-of-changes-to-arrays-were-refused.md)
- [Two tests needed an unbroken stream](two-tests-needed-an-unbroken-stream.md)
- [Watchers missed changes to ended jobs](watchers-missed-amendments.md)

## `internal/api/operator`

- [A removal waited for a balance](a-removal-waited-for-a-balance.md)
- [A revocation waited for the thief](a-revocation-waited-for-the-thief.md)

## `internal/api/signon`

- [A client secret hid the provider's answer](a-client-secret-hid-the-providers-answer.md)
- [A kept name charged a later project](a-kept-name-charged-a-later-project.md)
- [A missing UserInfo ended a login](a-missing-userinfo-ended-a-login.md)
- [Another client's ID token logged in](another-clients-id-token-logged-in.md)
- [Unknown answers passed for outages or refusals](unknown-answers-passed-for-outages.md)

## `internal/api/timetable`

- [A step of weekdays counted Sunday twice](a-step-of-weekdays-counted-sunday-twice.md)
- [Some cron lines ran too often](cron-lines-ran-too-often.md)

## `internal/api/web`

- ["Whole job" froze a live job's timeline](page-froze-on-a-whole-job.md)
- [A child held a port that had only been tried](a-child-held-a-port-that-was-only-tried.md)
- [A comparison ended at a mean](a-comparison-ended-at-a-mean.md)
- [A deep traceback lost its error, and hid its gap](tracebacks-without-their-end.md)
- [A fault's page did not show how it reached a job later on](page-missed-late-revocations.md)
- [A job's page missed a fault's late record](a-page-missed-a-faults-late-record.md)
- [A job's page showed false commands](a-jobs-page-showed-false-commands.md)
- [Small untruths on the web page](untrue-words-on-the-page.md)
- [The calendar counted outages, maintenance and freed time as windows](calendar-counted-outages-as-windows.md)
- [The page mislabelled curves, members and states](small-faults-of-the-page.md)
- [The timeline drew a window that was never granted](page-drew-a-window-never-granted.md)
- [The web page said false things](the-web-page-said-false-things.md)
- [Two tests took a stall for a failure](two-tests-took-a-stall-for-a-failure.md)

## `internal/cli/commands`

- [A rerun dropped the mark of an untrusted job](a-rerun-dropped-the-mark-of-an-untrusted-job.md)
- [A wait that a second restore ended was sent to another job](a-wait-was-sent-to-another-job.md)
- [One list had texts and numbers](one-list-had-texts-and-numbers.md)
- [Waiting for an untrusted job succeeded](waiting-passed-an-untrusted-job.md)
- [What a copy with bad memory said stood](a-wrong-copy-whose-word-stood.md)
- [`--arg` sorted a job's arguments](arg-sorted-a-jobs-arguments.md)
- [`reprise circuit -` did not read standard input](circuit-from-standard-input.md)
- [`reprise commands` hung on streamed shots](commands-hung-on-streamed-shots.md)
- [`reprise faults` showed an empty action](a-fault-showed-an-empty-action.md)
- [`reprise rerun` showed whole floats as ints](a-rerun-showed-floats-as-ints.md)

## `internal/cli/devicepipe`

- [A late shot stopped the agent](late-shot-stops-agent.md)

## `internal/core/bearer`

- [A login could take another's name](a-login-could-take-anothers-name.md)
- [Sixteen logouts locked a person out](logouts-locked-a-person-out.md)

## `internal/core/cell`

- [A bad call ended a busy service](a-bad-call-ended-a-busy-service.md)
- [A brake failed a job](a-brake-failed-a-job.md)
- [A caller made a service too large to undo](a-caller-made-a-service-too-large-to-undo.md)
- [A caller's flood ended a service](a-callers-flood-ended-a-service.md)
- [A checkpoint after a long top level](checkpoint-after-a-long-top-level.md)
- [A message arrived frozen](frozen-message.md)
- [A restart dropped a call's timeout](a-restart-dropped-a-calls-timeout.md)
- [A restart reordered a mailbox](mailbox-reordered-by-a-restart.md)
- [A session was not told of shots that overflowed its mailbox](a-session-is-not-told-of-lost-shots.md)
- [An undone call took a `recv`'s timeout](an-undone-call-took-a-recvs-timeout.md)
- [Copies slowed every busy service](copies-slowed-every-busy-service.md)
- [Flooded parts overfill a worker](flooded-parts-overfill-a-worker.md)
- [Notices of a lasting outage](notices-of-a-lasting-outage.md)
- [One NaN discarded a result](one-nan-discarded-a-result.md)
- [One call ended a service](one-call-ended-a-service.md)
- [Refused calls froze a service](refused-calls-froze-a-service.md)
- [Shots for a process that had ended left their command `ok`](shots-for-an-ended-process-left-a-command-ok.md)
- [Supervisors filled a job's memory](supervisors-filled-a-jobs-memory.md)
- [Time that a fault took was charged to the quota](lost-time-was-charged.md)
- [Waiting calls destroyed a service's results](waiting-calls-destroyed-results.md)

## `internal/core/grid`

- [A booker took half of a device, whatever their share](a-booker-took-half-whatever-their-share.md)
- [A cancelled schedule kept a false count](a-cancelled-schedule-kept-a-false-count.md)
- [A fault that listed a job after its end left out those who had taken its result](a-late-lapse-left-out-those-who-took-the-result.md)
- [A fault's scope left out some heirs](a-scope-left-out-heirs.md)
- [A group that fails together](group-that-fails-together.md)
- [A late fault reached a cancelled dependent](a-late-fault-reached-a-cancelled-dependent.md)
- [A later field in an old journal](later-fields-in-an-old-journal.md)
- [A leaver's schedule ran for ever](a-leavers-schedule-ran-for-ever.md)
- [A loaded grid differed from the one that saved it](a-loaded-grid-differed.md)
- [A long booking was lost at an agent's restart](a-long-booking-was-lost-at-a-restart.md)
- [A loss left submitted scripts waiting for ever](a-loss-left-scripts-waiting.md)
- [A million near windows froze an agent, or kept it away](schedule-too-large.md)
- [A provider's maintenance missed devices that were not on offer](maintenance-missed-devices.md)
- [A renamed person took another's jobs](a-renamed-person-took-anothers-jobs.md)
- [A retired device came back closed after an upgrade](a-retired-device-came-back-closed.md)
- [A running job escaped its quota when projects changed](running-job-escaped-its-quota.md)
- [A schedule ran stale times after an outage of workers](a-schedule-ran-stale-times.md)
- [After a recovery, an id meant another job](an-id-meant-another-job.md)
- [An array with seed 0 gave seeds that nobody could repeat](an-array-with-seed-zero-gave-odd-seeds.md)
- [An array's retry waited for a fault that did not list it](a-retry-waited-for-a-fault-that-did-not-list-it.md)
- [An exchanged window went to the queue](an-exchanged-window-went-to-the-queue.md)
- [An upgrade revived maintenance that had been removed](upgrade-revived-maintenance.md)
- [Cancelled dependents used up an array's limit](cancelled-dependents-used-up-an-arrays-limit.md)
- [Every device was named to every part](devices-named-to-every-part.md)
- [Joint bookings stalled the grid](joint-bookings-stall-the-grid.md)
- [Missed windows were told in a heap's order](missed-windows-in-heap-order.md)
- [One fault decided who inherited from another](a-fault-decided-anothers-heirs.md)
- [Retired devices were kept for ever](retired-devices.md)
- [Retries skipped refused members](retries-skipped-refused-members.md)
- [Stated times pass a request that is first in the queue](later-stated-times-pass-a-request.md)
- [Stated times stayed in an old period](stated-times-stayed-in-an-old-period.md)
- [The faults of failing jobs had no bound](faults-of-failing-jobs.md)
- [Time that was lost to a drain, or inside a sweep, was charged](time-lost-to-a-drain-was-charged.md)
- [Windows and lists of names had no bound in sum](windows-and-names-without-bound.md)
- [`abort_owner` spared arrays and waiting jobs](abort-owner-spared-arrays-and-waiting-jobs.md)

## `internal/core/hosting`

- [Runners that died while idle failed the next script](dead-idle-runners-failed-a-script.md)

## `internal/core/queue`

- [A halving of use hid a request](a-halving-hid-a-request.md)
- [A place in the queue left out express requests](a-place-left-out-express-requests.md)

## `internal/core/vm`

- [A conjugate stayed on its side of the negative axis](a-conjugate-kept-its-side.md)
- [A service's notes overfilled its workers](notes-overfilled-a-worker.md)
- [Eigenvectors were too short](eigenvectors-that-were-too-short.md)
- [Formats that differed from Python's in silence](formats-unlike-python.md)
- [Notes made a sound service slow](notes-made-a-sound-service-slow.md)

## `internal/device/agent`

- [A command ran on without news](command-runs-on-without-news.md)
- [A device that was still at work counted as idle](a-device-at-work-counted-as-idle.md)
- [An agent ignored a step of time that came behind a gap](a-step-of-time-behind-a-gap.md)
- [An agent kept each released window until its booked end](released-windows-kept.md)
- [An agent that outlived its provider let a command run twice](a-dead-providers-agent-let-a-command-run-twice.md)
- [An agent that slept ran windows that were long over](agent-that-slept.md)
- [Commands ran after they were cancelled](cancelled-commands-ran.md)
- [Results were lost while they were being passed on](an-outage-overtook-returned-results.md)
- [The largest settings and outcome stopped the agent](largest-settings-stop-agent.md)
- [Whether the last command had failed was lost](a-verdict-on-the-last-command-was-lost.md)

## `internal/device/analog`

- [The analog device's phases were wrong by radians](analog-wrong-phases.md)

## `internal/device/qasm`

- [A circuit ended its provider](a-circuit-ended-its-provider.md)
- [A command of 50 bytes filled its provider's memory](command-fills-providers-memory.md)
- [A subroutine without `return` gave 0](a-subroutine-without-return-gave-zero.md)
- [A vendor's own gate was replaced by others](a-vendors-gate-was-replaced.md)
- [Devices guessed at four kinds of mistaken program](devices-guessed-at-mistaken-programs.md)
- [The gate `id` never failed](id-never-failed.md)
- [The kits refused a prepared state](the-kits-refused-a-prepared-state.md)

## `internal/device/quantum`

- [A circuit read a bit from another place than it had written](a-bit-read-from-another-place.md)
- [A duration's name swallowed assignments to other variables](durations-without-scope.md)
- [A variable named pi replaced the constant](a-variable-named-pi.md)
- [Arithmetic on a circuit's bits wrapped at one bit](arithmetic-on-bits.md)
- [In a circuit, an integer wrapped on its way to a float](an-integer-wrapped-on-its-way-to-a-float.md)
- [Inputs, loop variables, angles and backward slices were misread](misread-circuit-types.md)

## `internal/device/runner`

- [A session read an input of bits as a decimal number](python-inputs-as-text.md)
- [An agent blamed its own waits on commands](an-agent-blamed-its-waits-on-commands.md)

## `internal/device/simulated`

- [A provider's pause failed a short command for good](paused-provider-blamed-the-command.md)
- [An analog program's None was 0, and a short pulse had no effect](analog-nulls-and-pulses.md)
- [The shots that were said to fit did not](shots-that-fit.md)

## `internal/exec/copies`

- [A copy went on from an entry that its lane had lost](own-feed-after-a-lost-entry.md)
- [A missed checkpoint held the log, so a full node stayed full](a-missed-checkpoint-held-the-log.md)
- [A new leader settled nothing, and jobs stopped for good](a-new-leader-settled-nothing.md)
- [One cell's checkpoint takes every worker down](checkpoint-takes-every-worker-down.md)
- [The last worker dies of its own digests](unverified-digests.md)

## `internal/exec/gridhost`

- [A dying standby hid an outage, and a losing one touched the devices](a-dying-standby-hid-an-outage.md)
- [A hung standby shut out a sound one](a-hung-standby-shut-out-a-sound-one.md)
- [A late copy of an agent's drain undid a resume](a-late-drain-undid-a-resume.md)
- [A planned change of agent killed work](a-planned-change-of-agent-killed-work.md)
- [A second start evicted a holder behind a cut link](a-second-start-evicted-a-holder-behind-a-cut-link.md)
- [A takeover did not happen, or did harm by waiting](a-takeover-stalled.md)

## `internal/exec/worker`

- [A busy part lost its commands](busy-part-loses-commands.md)
- [A dead lane kept the memory that another lane's job waited for](a-dead-lane-kept-a-workers-memory.md)
- [A dead lane stopped calls between the jobs of a sound lane](a-dead-lane-stopped-calls-in-sound-lanes.md)
- [A flood outran a lane's return](a-flood-outran-a-lanes-return.md)
- [A steep flood was taken for too long](a-steep-flood-was-taken-for-too-long.md)
- [Busy jobs that got messages held up the hashes](busy-jobs-that-got-messages-held-up-the-hashes.md)
- [Crossings fill the workers](crossings-fill-the-workers.md)
- [One job's replies filled every worker](replies-filled-every-worker.md)
- [One open file for each spilled part](one-file-for-each-spilled-part.md)
- [Queued commands starved other jobs, and filled workers](queued-commands-starve-others.md)
- [Spilled parts' commands came back all at once](queued-commands-came-back-all-at-once.md)
- [The last worker outgrew its memory](the-last-worker-outgrew-its-memory.md)

## `internal/history/archive`

- [A bucket's conditions and versions were taken on trust](a-bucket-was-taken-on-trust.md)
- [A bucket's suspended versions stayed unannounced](suspended-versions-stayed-unannounced.md)
- [A client that met a starting node could not submit without the archive](a-client-never-learned-the-time.md)
- [A cluster that was restored without a copy lost its history](a-restore-without-a-copy-lost-its-history.md)
- [A cluster was never healthy after a partial restore](a-partial-restore-was-never-healthy.md)
- [A damaged newest segment stopped the archive](a-damaged-newest-segment-stopped-the-archive.md)
- [A dead lane filled the sound lanes' disks](a-dead-lane-filled-the-sound-lanes-disks.md)
- [A drill was held to the old cluster's removals](a-drill-was-held-to-old-removals.md)
- [A lane that was added again mixed two histories](a-lane-added-again-mixed-two-histories.md)
- [A late archive passed for healthy](a-late-archive-passed-for-healthy.md)
- [A listing failed as its folder was deleted](a-listing-failed-as-its-folder-went.md)
- [A lone replica archived no tail](a-lone-replica-archived-no-tail.md)
- [A longer archive restored less](a-longer-archive-restored-less.md)
- [A loss that was accepted in error could leave the best log out](loss-accepted-in-error.md)
- [A lost notice stayed lost](a-lost-notice-stayed-lost.md)
- [A new archive was at once the only copy](a-new-archive-was-the-only-copy.md)
- [A node that was cut off silenced the archive's alert](a-cut-off-node-silenced-the-archives-alert.md)
- [A node took another cluster's history from a wrong mount](a-node-took-another-clusters-history.md)
- [A notice called a revoked token valid](a-notice-called-a-revoked-token-valid.md)
- [A recovered lane was never archived again](a-recovered-lane-was-never-archived.md)
- [A recovery could cut a lane before the checkpoint that it starts from](recovery-cut-before-its-checkpoint.md)
- [A recovery could keep a crossing whose cause was lost](crossing-outlives-its-cause.md)
- [A recovery could take another old cluster's archive](a-recovery-took-another-old-clusters-archive.md)
- [A recovery preferred a log to a longer archive](a-recovery-preferred-a-log-to-a-longer-archive.md)
- [A recovery stopped the only survivor of a restored cluster](a-recovery-stopped-a-restored-clusters-survivor.md)
- [A recovery threw away the best log](recovery-dropped-the-best-log.md)
- [A remount deleted held files](a-remount-deleted-held-files.md)
- [A restore and a recovery missed the archive's notices](a-restore-and-a-recovery-missed-notices.md)
- [A restore asked for `--partial`, and then called the archive empty](a-partial-restore-called-the-archive-empty.md)
- [A restore gave up inputs unasked](a-restore-gave-up-inputs-unasked.md)
- [A restore kept stamps that a remade lane does not send](a-remade-lane-kept-stamps-without-causes.md)
- [A restore left no operator](a-restore-left-no-operator.md)
- [A restore let revoked keys and removed nodes back in](restore-forgot-refusals.md)
- [A restore missed no file of the last release](a-restore-missed-no-file-of-the-last-release.md)
- [A restore refused a cluster that had gained a lane](a-restore-refused-a-cluster-that-had-gained-a-lane.md)
- [A restore revived a revoked token](a-restore-revived-a-revoked-token.md)
- [A restore was refused once a founder had been replaced](a-restore-refused-a-replaced-founder.md)
- [A restore was silent about the files of a dead lane](a-restore-was-silent-about-a-dead-lanes-files.md)
- [A restore's copy never ended once the old archive had lost an object](a-copy-never-ended-once-the-old-archive-had-lost-an-object.md)
- [A restored cluster could take no new archive](a-restored-cluster-could-take-no-new-archive.md)
- [A restored cluster whose archive took the old one's path ate all memory](a-restored-archive-was-its-own-parent.md)
- [A second restore lost what the first had kept of a stall](a-second-restore-lost-the-stall.md)
- [A second restore returned the first one's history](a-second-restore-returned-the-first.md)
- [A slow bucket fell behind](a-slow-bucket-fell-behind.md)
- [A stalled lane stopped every lane's backup](a-stalled-lane-stopped-every-backup.md)
- [A test counted on a small checkpoint](a-test-counted-on-a-small-checkpoint.md)
- [A test took a pending change for done](a-test-took-a-pending-change-for-done.md)
- [A worker that ran on through a recovery was heard too soon](workers-ran-on-through-a-recovery.md)
- [An emptied root lineage passed for one that had never begun](an-emptied-root-lineage-had-never-begun.md)
- [An empty mount point, or another cluster's folder, passed for the archive](nothing-said-whose-archive-it-was.md)
- [An interrupted drill could not go on](an-interrupted-drill-could-not-go-on.md)
- [An object on S3 that was cut short was never mended, and a silent store held reads for minutes](s3-cut-short-or-silent.md)
- [Any 404 passed for a deletion](any-404-passed-for-a-deletion.md)
- [Every replica uploaded the backlog](every-replica-uploaded-the-backlog.md)
- [Lanes did not fit together after a recovery](recovered-lanes-did-not-fit.md)
- [New work waited for the archive](new-work-waited-for-the-archive.md)
- [Old folders served after a horizon](old-folders-served-after-a-horizon.md)
- [One failed try at a restore's copy stayed a problem until the copy's end](a-failed-copy-stayed-a-problem.md)
- [One missing receipt cut the archive short](missing-receipt-cut-the-archive.md)
- [Reading an archived stripe copied it again for each block](reading-a-stripe-copied-it-for-each-block.md)
- [SeaweedFS lost its port](seaweedfs-lost-its-port.md)
- [The check of an archive missed no tail](the-check-of-an-archive-missed-no-tail.md)
- [The check of an archive passed a damaged tail](the-check-of-an-archive-passed-a-damaged-tail.md)
- [The check of an archive passed one that could not be restored](archive-check-missed-damage.md)
- [The horizon deleted an abandoned stall](the-horizon-deleted-an-abandoned-stall.md)
- [The horizon trusted one copy of the catalog](the-horizon-trusted-one-catalog.md)
- [The store asked too much](the-store-asked-too-much.md)
- [Two processes could both create one object in a folder](objects-created-twice-in-a-folder.md)
- [Two runs of one lineage were joined in the archive](two-runs-met-in-one-lineage.md)
- [What the horizon kept was not written again](what-a-record-kept-was-not-written-again.md)
- [While a stall's backlog was archived, a restore ended where the stall did](a-restore-ended-where-a-stall-did.md)

## `internal/history/catalog`

- [A change to an array missed its members](a-change-to-an-array-missed-members.md)
- [A large array stalled every catalog](a-large-array-stalled-every-catalog.md)
- [A mended result was lost again](a-mended-result-was-lost-again.md)
- [A partial restore excused later gaps in the catalog](a-partial-restore-excused-later-gaps.md)
- [A request id that was used in damaged history passed for new](request-id-lost-in-a-gap.md)
- [An array's erased result stayed lost](an-arrays-erased-result-stayed-lost.md)
- [Many failures hid an array's first fault](many-failures-hid-an-arrays-first-fault.md)
- [One bad bit in old history disabled a restored cluster](old-damage-disabled-a-restore.md)
- [One list blocked all others](one-list-blocked-all-others.md)
- [Searches by hold or fault missed jobs](searches-by-hold-or-fault-missed-jobs.md)
- [Tagging, sharing or holding an old job erased its large result](an-amendment-erased-a-large-result.md)

## `internal/history/cluster`

- [A job's tape was garbled when its reader moved to a replica that was behind](sparse-tape-across-replicas.md)
- [A paused replica held up submissions](paused-replica-held-submissions.md)
- [A silent archive was awaited once for each replica](a-silent-archive-was-awaited-once-for-each-replica.md)

## `internal/history/debugger`

- [Diff blamed freed time for a change of calibration](diff-blamed-freed-time.md)
- [Four answers left things out in silence](four-answers-left-things-out-in-silence.md)
- [`diff` did not see what a job sent to a service](diff-missed-calls.md)
- [`why JOB wait` failed for a held job](why-wait-failed-for-a-held-job.md)
- [`why` blamed an input's last item](why-blamed-an-inputs-last-item.md)
- [`why` knew only two kinds of fault](why-knew-only-two-kinds-of-fault.md)

## `internal/history/files`

- [A burst of small files held back a lane's archive](a-burst-of-small-files-held-back-a-lane.md)
- [A file was missed on its way to the archive](file-missed-between-nodes-and-archive.md)
- [A full quota hid which of a cancelled script's files were lost](a-full-quota-hid-which-files-were-lost.md)
- [A large file, or a trickle of small ones, held back a lane's archive](a-large-file-held-back-a-lane.md)
- [A partial restore did not name a lost file](a-partial-restore-did-not-name-a-lost-file.md)
- [A restore did not miss a file that no receipt named](a-restore-did-not-miss-a-file-that-no-receipt-named.md)
- [A segment was archived without its file](a-segment-was-archived-without-its-file.md)
- [An outage of the archive stopped scripts](an-outage-of-the-archive-stopped-scripts.md)
- [Kept files filled their owner's quota](kept-files-filled-their-owners-quota.md)
- [Many small files filled a node, and stopped the archive](many-small-files-filled-a-node-and-stopped-the-archive.md)
- [Paced files cancelled an older client's job](paced-files-cancelled-an-older-clients-job.md)
- [The bounds on files failed plain scripts](two-researchers-files-failed-a-thirds-script.md)

## `internal/history/horizon`

- [A damaged lineage was taken for swept](a-damaged-lineage-was-taken-for-swept.md)
- [A failed read left an ancestor unswept](a-failed-read-left-an-ancestor-unswept.md)
- [A full archive could not be freed](a-full-archive-could-not-be-freed.md)
- [A held job's log failed across the horizon](a-held-log-failed-across-the-horizon.md)
- [A held log lost its rejections](a-held-log-lost-its-rejections.md)
- [A lagging node denied a file that the log names](a-lagging-node-denied-a-file-that-the-log-names.md)
- [A loss that a restore had accepted was missed again](an-accepted-loss-was-missed-again.md)
- [A lost file read as unknown](a-lost-file-read-as-unknown.md)
- [A partial restore stopped at a lost ancestor, or at a damaged byte](a-partial-restore-stopped-at-an-ancestor-or-at-damage.md)
- [A recovery undid an unshare or a hold](a-recovery-undid-an-unshare-or-a-hold.md)
- [A recovery waited for history that had expired](a-recovery-waited-for-expired-history.md)
- [A restore did not use a first segment's twin](a-restore-did-not-use-a-first-segments-twin.md)
- [A restore lacked history in silence](a-restore-lacked-history-in-silence.md)
- [A restored retention expired the jobs that were wanted](a-restored-retention-expired-what-was-wanted.md)
- [A resume needed a job that had expired](a-resume-needed-an-expired-job.md)
- [A retention outran the holds that a rewind repeats](a-retention-outran-the-repeated-holds.md)
- [A rewind brought back jobs without their history](a-rewind-brought-back-jobs-without-history.md)
- [A rewind ignored a horizon that it could not read](a-rewind-ignored-an-unread-horizon.md)
- [A rewind repeated a move without its holds](a-rewind-repeated-a-move-without-its-holds.md)
- [A second recovery missed the first one's horizon](a-second-recovery-missed-the-firsts-horizon.md)
- [A slow node answered before it had repeated a lost unshare](a-slow-node-answered-before-repeating-an-unshare.md)
- [A slow node answered before it had repeated an unshare](a-slow-node-answered-before-it-repeated-an-unshare.md)
- [A slower node undid a share](a-slower-node-undid-a-share.md)
- [A stray file stopped the sweep](a-stray-file-stopped-the-sweep.md)
- [A swept file was archived again](a-swept-file-was-archived-again.md)
- [A test waited for exactly three notices](a-test-waited-for-exactly-three-notices.md)
- [A whole lineage was taken for swept](a-whole-lineage-was-taken-for-swept.md)
- [An emptied parent passed for one that was given up](an-emptied-parent-passed-for-given-up.md)
- [Four holes in a restore's background copy](four-holes-in-the-background-copy.md)
- [One expired job failed a whole call for a metric](an-expired-job-failed-a-metric.md)
- [The horizon broke earlier lineages](the-horizon-broke-earlier-lineages.md)
- [The horizon stopped at an earlier checkpoint](horizon-stopped-at-an-earlier-checkpoint.md)
- [The mark of a restored copy was not written again](the-mark-of-a-restored-copy-was-not-mended.md)

## `internal/history/index`

- [A node without its archive dropped its index](a-node-without-its-archive-dropped-its-index.md)
- [Checking an index file during its repair could panic](empty-index-during-a-repair.md)

## `internal/history/keeper`

- [A collector spun when its cluster stopped](a-stopping-collector-spun.md)
- [An archive folder that hung was not reported, and held up nodes](a-hung-archive-folder.md)
- [Replacing disks in turn lost checkpoints](checkpoints-lost-to-new-disks.md)

## `internal/history/records`

- [Paused readers of logs failed everyone's logs](paused-log-readers-failed-everyones-logs.md)

## `internal/history/search`

- [A script's text item became a number](a-scripts-text-item-became-a-number.md)
- [A script's word was found only as a number](a-scripts-word-was-found-only-as-a-number.md)
- [A search for two devices found no job](two-devices-found-no-job.md)
- [A search missed a script's `.001`](a-search-missed-a-scripts-number.md)
- [A search missed lists and objects](a-search-missed-lists-and-objects.md)
- [An item's null hid the argument that a member ran with](an-items-null-hid-an-argument.md)

## `internal/history/trial`

- [A trial of shares dropped members' requests](a-trial-of-shares-dropped-members.md)

## `internal/journal/identity`

- [A removed node, or another cluster's worker, ended a sound lineage](a-strangers-word-ended-a-lineage.md)
- [Workers lost a recovered cluster](workers-lost-a-recovered-cluster.md)

## `internal/journal/lane`

- [A failover began the wait for clocks again](a-failover-began-the-wait-for-clocks-again.md)
- [A foreign agent's results reached old parts](strangers-results.md)
- [A lane whose majority was full took no checkpoint, and so never compacted](full-lane-took-no-checkpoint.md)
- [A late worker kept copies beside idle ones](a-late-worker-kept-copies-beside-idle-ones.md)
- [A leader committed an entry that its ledger refused](leader-committed-what-its-ledger-refused.md)
- [A newcomer missed the pass](a-newcomer-missed-the-pass.md)
- [A quick repeat showed an ended job as running](a-quick-repeat-showed-an-ended-job-as-running.md)
- [A refused crossing kept disks full](a-refused-crossing-kept-disks-full.md)
- [A reply that one worker withheld was neither passed nor told](a-reply-that-one-worker-withheld.md)
- [A researcher with several requests waiting got no turn](a-researcher-with-several-requests-got-no-turn.md)
- [A shrunken window shut out newcomers](a-shrunken-window-shut-out-newcomers.md)
- [A slow worker could fall two laps behind](two-laps-behind.md)
- [A slow worker that held its twins back was not found](slow-worker-holds-its-twins-back.md)
- [A start believed clocks that the workers contradicted](a-start-believed-clocks-against-the-workers.md)
- [A window that ended just before semantics 3 could lose its last results](a-window-before-the-switch-lost-its-results.md)
- [A worker that was later still was never called late](a-later-worker-was-never-late.md)
- [Bursts outrun admission](bursts-outrun-admission.md)
- [Logical time lags after a start whose leader was paused](logical-time-lags-after-a-paused-start.md)
- [One clock that is behind let windows run late after a long stop](one-slow-clock-lets-windows-run-late.md)
- [One researcher took all of a lane's sessions](one-researcher-took-all-of-a-lanes-sessions.md)
- [One slow clock set the time of a start, and windows ran late](a-slow-clock-set-the-time-of-a-start.md)
- [One worker's misplaced digest outvoted two sound workers](a-digest-of-epoch-zero.md)
- [One wrong clock kept every device idle after a long stop](one-wrong-clock-idled-devices.md)
- [One wrong clock set the time at a start](one-clock-sets-a-start.md)
- [Sessions without a bound](sessions-without-a-bound.md)
- [Status calls leaked memory in followers, and slowed failover](status-calls-leaked-memory-in-followers.md)

## `internal/journal/operators`

- [A hung disk held up every call at its node](a-hung-disk-held-up-calls.md)

## `internal/journal/packs`

- [A crossing's mark escaped a checkpoint's digest](a-mark-escaped-a-checkpoints-digest.md)
- [A dead peer was asked for every pack](a-dead-peer-was-asked-for-every-pack.md)
- [A node that was short of room never compacted again](full-disk-never-compacted.md)
- [A replica lacked packs that it could have had](packs-awaited-for-minutes.md)
- [A replica waited for uploads that had ended](a-replica-waited-for-ended-uploads.md)
- [New packs left an emptied node a quarter of its disk for the old ones](new-packs-went-first.md)

## `internal/journal/producer`

- [Slow commits were never acknowledged](slow-commits-never-acknowledged.md)
- [Workers panicked when a recovery gave up a lane](workers-panicked-when-a-recovery-lost-a-lane.md)

## `internal/journal/replica`

- [A census left out a newcomer's log](a-census-left-out-a-newcomers-log.md)
- [A failed handover excused a slow leader](a-failed-handover-excused-a-slow-leader.md)
- [A lane had no leader for good after it moved](a-lane-deadlocked-after-a-move.md)
- [A lane stopped if a zone was lost as a replica moved within it](a-zone-was-lost-as-a-replica-moved.md)
- [A lane that grew onto drained nodes forked](a-lane-that-grew-onto-drained-nodes-forked.md)
- [A lane waited for ever if the best log died just after its report](the-best-log-died-after-its-report.md)
- [A late request to finalize was saved as an ordinary change](a-late-finalize-was-saved-as-a-change.md)
- [A leader with a failed disk stayed beside a cut link](a-sick-leader-stayed-beside-a-cut-link.md)
- [A preferred zone lost the lead with a disk](a-preferred-zone-lost-the-lead-with-a-disk.md)
- [A replica was elected by voters that were gone](a-replica-was-elected-by-voters-that-were-gone.md)
- [A restart waited for a dead zone's spares](a-restart-waited-for-a-dead-zones-spares.md)
- [A returned replica stayed shunned](a-returned-replica-stayed-shunned.md)
- [A torn write could make a sound replica look diverged](a-torn-write-passed-for-a-fork.md)
- [A what-if changed a bystander's fault](a-what-if-changed-a-bystanders-fault.md)
- [A word of a loss outran the witnesses](a-word-of-a-loss-outran-the-witnesses.md)
- [An even lane that had grown by one forked](an-even-lane-that-had-grown-forked.md)
- [An old image of the founder stopped the two sound nodes](an-old-founder-stopped-the-sound-nodes.md)
- [One failed read kept a sole replica from filling a newcomer](a-failed-read-was-never-tried-again.md)
- [One full or dead disk kept two sound replicas down](sick-disk-held-a-majority.md)
- [The advice to run `cluster lost` named a live node](advice-names-a-live-node.md)
- [Two replicas with conflicting tails waited beside a full disk](conflicting-tails-beside-a-full-disk.md)
- [Two witnesses of an absence could forget its end together](witnesses-forgot-together.md)
- [`replace` waited for good once most of a lane's disks were full](replace-waited-on-full-disks.md)

## `internal/journal/reshape`

- [A busy store was said to lack a pack](a-busy-store-was-said-to-lack-a-pack.md)
- [A lane was added without its third zone](a-lane-was-added-without-its-third-zone.md)
- [A late `cluster revoke` made a revoked key valid again](a-late-revoke-revived-a-key.md)
- [A long-dead spare held up every start after a power cut](a-long-dead-spare-held-up-every-start.md)
- [A removal gave up files at a reboot](a-removal-gave-up-files-at-a-reboot.md)
- [A removal gave up files during an upgrade](a-removal-gave-up-files-during-an-upgrade.md)
- [A removed machine joined again](a-removed-machine-joined-again.md)
- [A replica whose disk hung counted as healthy](a-hung-disk-counted-as-healthy.md)
- [One full disk kept a dead node from being replaced](a-full-disk-kept-a-dead-node.md)
- [Repair ignored a node that answered but could not serve](repair-ignored-a-node-that-ailed.md)
- [Zones were not mended after a node's death](zones-were-not-mended-after-a-death.md)
- [`cluster replace` ended before the successor had the files](replace-ended-before-the-files-had-moved.md)
- [`may-stop` counted nobody](may-stop-counted-nobody.md)
- [`may-stop` passed over a cut link](may-stop-passed-over-a-cut-link.md)

## `internal/journal/wal`

- [A large checkpoint kept a disk full](a-large-checkpoint-kept-a-disk-full.md)
- [A passing error at a start emptied a lane, and a bad sector stopped the start](passing-error-emptied-a-lane.md)
- [A replica that took over a lane passed 1 GiB](a-new-replica-passed-its-memory.md)

## `internal/lab/audit`

- [An interrupted audit blamed every catalog](an-interrupted-audit-blamed-the-catalogs.md)
- [The audit blamed a restart for the next fault's stall](the-audit-blamed-a-restart-for-the-next-fault.md)
- [The soak's client knew only the founders](the-soaks-client-knew-only-the-founders.md)
- [Twelve replies that were never traced](twelve-replies-that-were-never-traced.md)

## `internal/lab/bench`

- [A benchmark waits for room for ever](benchmark-waits-for-room.md)
- [A check took every handler for finished](a-check-took-every-handler-for-finished.md)
- [A lapse hid a planted finding](a-lapse-hid-a-planted-finding.md)
- [Forgetting a job lost its replies](forgetting-a-job-lost-its-replies.md)
- [The benchmark printed a wait of zero](the-benchmark-printed-a-wait-of-zero.md)
- [The benchmark sees no cause for a window that was truly lost](the-benchmark-misses-a-lost-window.md)
- [The benchmark's containment check grew as the square of the load](the-containment-check-grew-as-a-square.md)

## `internal/lab/calendar`

- [A device's fault hid a job's own error](own-error-hidden-by-a-fault.md)
- [A full room passes a fault on](full-room-passes-a-fault-on.md)
- [A job could not book again the time that it had just given up](own-time-was-closed.md)
- [A job that had let go of its window paid for a stall](a-job-that-had-let-go-paid-for-a-stall.md)
- [A joint booking of a job that takes no freed time](joint-booking-without-freed-time.md)
- [A late release undid an earlier refund](a-late-release-undid-a-refund.md)
- [A recovery renamed freed time](a-recovery-renamed-freed-time.md)
- [A request for a domain that was down looked again ever later](delays-doubled-with-each-wait.md)
- [A spread window listed no device](a-spread-window-listed-no-device.md)
- [A window that was given up paid for a dead agent](a-released-window-paid-for-a-dead-agent.md)
- [A window was granted and refunded](window-granted-and-refunded.md)
- [Another job's window decided who was refunded](past-window-kept-by-chance.md)
- [Dodging a brief outage at any price](dodging-a-brief-outage.md)
- [The gap before maintenance](gap-before-maintenance.md)
- [The upgrade from the first release gave an open booking to others](an-upgrade-gave-an-open-booking-away.md)
- [Time on a device that was down counted as use](time-on-a-dead-device-counted-as-use.md)

## `internal/lab/lineages`

- [A recovery asked for digests that were gone](a-recovery-asked-for-digests-that-were-gone.md)
- [A recovery cut a lane at a segment's end](a-lane-was-cut-at-a-segments-end.md)
- [A restore named a hash that its log lacked](a-restore-named-a-hash-that-its-log-lacked.md)
- [A worker went back to a lineage that a recovery had replaced](a-worker-went-back-to-a-replaced-lineage.md)
- [An heir of a young lineage was never archived](an-heir-of-a-young-lineage-was-never-archived.md)
- [An index outlived the end of its log](an-index-outlived-the-end-of-its-log.md)
- [The generator's grid saved a checkpoint too early](the-generators-grid-saved-a-checkpoint-too-early.md)
- [The root lineage was mistaken in three ways](the-root-lineage-was-mistaken.md)
- [Two runs began with the same seal](two-runs-began-with-the-same-seal.md)

## `internal/lab/sim`

- ["No problems" while the cluster stood still](no-problems-while-stuck.md)
- [A cancellation crawled in a quiet cluster](a-cancellation-crawled-in-a-quiet-cluster.md)
- [A cancelled job never ended on full disks](cancelled-job-never-ended.md)
- [A checkpoint rested on one worker's word](a-checkpoint-on-one-workers-word.md)
- [A checkpoint was named after its holders had left](checkpoint-named-after-its-holders-left.md)
- [A checkpoint within a stall voided its backup](a-checkpoint-within-a-stall-voided-its-backup.md)
- [A command could run again after a recovery or a restore](command-runs-again-after-a-recovery.md)
- [A command ran twice](command-runs-twice.md)
- [A command started outside its window](command-outside-its-window.md)
- [A copy that had gone back never caught up](a-copy-that-had-gone-back-never-caught-up.md)
- [A deaf follower stayed an agent's way](a-deaf-follower-stayed-an-agents-way.md)
- [A flipped constant outlived every new start of its copy](a-flipped-constant-outlived-its-copy.md)
- [A lane that returned caught up slowly, and was given jobs meanwhile](a-lane-that-returned-caught-up-slowly.md)
- [A lane with only timers cost the others a stall](a-lane-with-only-timers-cost-the-others-a-stall.md)
- [A lane's outage withheld queued commands](a-lanes-outage-withheld-commands.md)
- [A leap of time let two agents drive one device](a-leap-of-time-let-two-agents-drive-one-device.md)
- [A long stall of a lane cost windows, with no fault](long-stall-costs-windows.md)
- [A passing doubt outlived its leader](a-passing-doubt-outlived-its-leader.md)
- [A peer's word could stop a node](a-peers-word-could-stop-a-node.md)
- [A recovery left a provider to its removed agent](a-recovery-left-a-provider-to-a-removed-agent.md)
- [A refused crossing stopped its worker](refused-crossing-stops-a-worker.md)
- [A slow worker was never replaced](slow-worker-never-replaced.md)
- [A stall inside a window was charged](a-stall-inside-a-window-is-charged.md)
- [A stalled lane withheld queued commands](stalled-lane-withheld-commands.md)
- [A test counted a lane's workers after their loan could have ended](a-test-counted-loans-after-their-end.md)
- [A timer ended early on an idle cluster](a-timer-ended-early-on-an-idle-cluster.md)
- [A wiped leaver was waited for in vain](a-leaver-that-was-forgotten.md)
- [A wrong reply went unreported](a-wrong-reply-went-unreported.md)
- [A wrong reply, message or command took effect before it was found](a-wrong-reply-takes-effect-first.md)
- [An agent could move a lead](an-agent-could-move-a-lead.md)
- [Cells that caught up outran their throttle](cells-outran-their-throttle.md)
- [Clocks that were ahead at a start passed over bookings](clocks-ahead-at-a-start.md)
- [False causes under load](false-causes-under-load.md)
- [Full disks at the workers stopped a sound majority](full-witnesses-stopped-a-majority.md)
- [Hashes that waited for a listener](hashes-that-waited-for-a-listener.md)
- [Logs stood still after a restart](logs-stood-still-after-a-restart.md)
- [One cut link gave notice after notice](one-cut-link-alarms-again-and-again.md)
- [One deaf listener alarmed all](one-deaf-listener-alarms-all.md)
- [One node kept the lead moving](one-node-kept-the-lead-moving.md)
- [One worker's ceiling slowed all copies](one-workers-ceiling-slows-all-copies.md)
- [Replies that were lost with all their holders](replies-lost-with-their-holders.md)
- [Stamps that no copy remembered](stamps-that-no-copy-remembers.md)
- [Streams ended without need for seconds after a power cut](a-copy-that-went-back-told-of-a-loss.md)
- [The simulator blamed a dead lane for its own ration](a-ration-was-blamed-on-a-dead-lane.md)
- [The simulator took the wrong process for an agent's successor](simulator-took-the-wrong-successor.md)
- [The simulator's client made two jobs of one request](the-simulators-client-repeated-a-job.md)
- [Three of the simulator's checks blamed a right system](three-checks-blamed-a-right-system.md)
- [Two checks asked too much of an agent](two-checks-asked-too-much-of-an-agent.md)
- [Waiting for a lost machine](waiting-for-a-lost-machine.md)
- [Windows after a dead agent's lease waited a minute](windows-after-a-dead-agents-lease-waited-a-minute.md)
- [Windows ran late after a long stop](windows-run-late-after-a-stop.md)
- [Windows ran late after a power cut had set the clocks back](windows-ran-late-after-clocks-were-reset.md)
- [Windows ran late after the whole cluster had slept](windows-run-late-after-a-sleep.md)
- [Witnesses ignored the zones that workers were started with](witnesses-ignored-workers-zones.md)
- [Workers that joined by token were no witnesses](joined-workers-were-no-witnesses.md)

## `internal/node`

- [A Go client that lived through a recovery](a-session-through-a-recovery.md)
- [A Go session ended when lane 0 had no majority for long](a-session-ended-with-the-control-lanes-outage.md)
- [A copy of the right founded a second cluster](a-copied-right-founded-again.md)
- [A declaration of a loss died with its node](a-declaration-died-with-its-node.md)
- [A journal node whose disk hung held its callers](a-hung-disk-held-its-callers.md)
- [A lost node that returned first misled workers and agents](a-lost-node-that-returns-first-misleads-workers.md)
- [A move refused a node that was starting](a-move-refused-a-starting-node.md)
- [A recovery made revoked credentials valid again](a-recovery-revived-revoked-credentials.md)
- [A recovery that is repeated from a much better disk ended the archive](a-better-disk-needs-what-a-fork-hid.md)
- [A recovery that is repeated without the archive ended the archive](a-repeated-recovery-ends-the-archive.md)
- [A recovery that was repeated without an archive had the first one's number](a-repeated-recovery-keeps-its-number.md)
- [A removed machine could stop every journal node for good](a-removed-machine-could-stop-the-cluster.md)
- [A removed node's word came before the news of its removal](a-removed-nodes-word-came-before-its-removal.md)
- [A revoked key or token kept what it had open](revoked-credentials-kept-what-was-open.md)
- [A revoked token worked for a moment after a recovery](a-revoked-token-worked-for-a-moment.md)
- [An interrupted founding never archived](an-interrupted-founding-never-archived.md)
- [An unfinished write made a new archive look begun](an-unfinished-write-began-a-lineage.md)
- [An unmounted mount point became the archive](a-mount-point-became-the-archive.md)
- [An upgraded machine kept a key that had been replaced](an-upgraded-machine-kept-a-replaced-key.md)
- [Dead nodes were forgotten](dead-nodes-were-forgotten.md)
- [No act said who declared a loss](no-act-said-who-declared-a-loss.md)
- [Replaced folders went on serving after they had been told](replaced-folders-went-on-serving.md)
- [The revoked first token was an operator's again after a restart](the-first-token-came-back.md)
- [The way back from an upgrade ended the archive](the-way-back-ended-the-archive.md)
- [Workers and agents kept a topology that a recovery had lost](workers-kept-a-topology-that-was-lost.md)
- [Workers followed a lineage that a recovery had replaced](workers-followed-a-replaced-lineage.md)
- [Workers remembered the old cluster after a restore](workers-remembered-the-old-cluster.md)

## `internal/node/config`

- [A crash in a renewal could leave wrong keys](a-crash-in-a-renewal-left-wrong-keys.md)
- [A duration without a unit was read as nanoseconds](a-duration-without-a-unit.md)
- [A machine kept a plain or replaced key, and nothing said so](a-removed-machine-kept-a-plain-key.md)
- [A renewal on a full disk emptied a certificate](a-renewal-emptied-a-certificate.md)
- [Adding a journal node corrupted a UTF-16 configuration](a-utf16-configuration-was-corrupted.md)
- [Two operators at once corrupted the cluster's folder](two-operators-corrupted-the-folder.md)
- [`init` and `up` overwrote the only keys](founding-overwrote-the-keys.md)
- [`replace-authority` kept only the old authority](an-authority-that-was-not-replaced.md)

## `internal/platform/ports`

- [A test's node lost its port to another cluster](test-lost-its-port.md)

## `internal/replay`

- [A fault spread through an agent's delay](a-fault-spread-through-an-agents-delay.md)
- [A job whose parts together passed half a node could not be replayed](replay-of-a-wide-job.md)
- [A panic in a replay would end its journal node](a-panic-in-a-replay-ended-its-node.md)
- [One job's replay left out the rejections after its end](a-replay-left-out-late-rejections.md)
- [Replay reported a false divergence after a copy was outvoted](false-divergence-after-an-outvoted-copy.md)
- [Whatif said that a job would have failed anyway](whatif-said-that-a-job-would-have-failed-anyway.md)
- [`replay --on` waited for ever for a silent machine](silent-replay-machine.md)
- [`whatif` misjudged jobs whose project had changed](whatif-missed-payers.md)

## `internal/replay/evidence`

- [JSON Lines gave whole floats as ints](an-export-wrote-floats-as-ints.md)

## `internal/replay/rerun`

- [A continuation borrowed the failures of queued commands](a-continuation-borrowed-queued-failures.md)
- [A continuation cut a borrowed stream elsewhere than its job did](a-continuation-cuts-a-stream-elsewhere.md)
- [A continuation lost the windows that it had queued](queued-stand-ins-ended-unused.md)
- [A continuation used up its restarts](a-continuation-used-up-its-restarts.md)
- [A continuation's parts started apart](a-continuations-parts-started-apart.md)
- [A process of a continuation took another's outcome](a-continuation-took-anothers-outcome.md)
- [A rerun gave all of a stream's shots the last settings](a-rerun-gave-all-shots-the-last-settings.md)
- [A rerun ignored a booking's needs](a-rerun-ignored-a-bookings-needs.md)
- [A rerun of several parts ended otherwise than its job](a-rerun-of-several-parts-ended-otherwise.md)
- [A rerun remembered a released window](a-rerun-remembered-a-released-window.md)
- [A rerun succeeded on things that the job never got](reruns-that-invented-answers.md)
- [A rerun's larger batch came out of order](a-reruns-larger-batch-came-out-of-order.md)
- [A session changed its device in silence](a-session-changed-its-device.md)
- [A stand-in lost its handle](a-stand-in-lost-its-handle.md)
- [A window that ran out before its agent's restart waited a minute](an-orphaned-window-waited-a-minute.md)
- [An unchanged rerun finished later, with another result](a-rerun-finished-later.md)
- [An unchanged rerun missed a service's end](a-rerun-missed-a-services-end.md)
- [An unchanged rerun missed a window's close](a-rerun-missed-a-windows-close.md)
- [Borrowed outcomes overtook a command that ran again](borrowed-outcomes-overtook-a-retried-command.md)
- [Borrowed outcomes overtook a new command](borrowed-outcomes-overtook-a-new-command.md)
- [In a continuation, a child drew other random numbers](a-childs-random-numbers-in-a-continuation.md)
- [In a rerun, messages and the order to finish did not keep step with each process](message-overtakes-a-sleeping-process.md)
- [Reruns and continuations credited one device with another's results](outcomes-of-another-device.md)
- [`commands` named the wrong process](commands-named-the-wrong-process.md)

## `internal/script`

- [A computed import's module was not recorded](a-computed-imports-module-was-not-recorded.md)
- [A continued script borrowed its outage](a-continued-script-borrowed-its-outage.md)
- [A corrected script lost its input folders](a-corrected-script-lost-its-input-folders.md)
- [A helper's work that was out of reach was called lost](a-helpers-unreadable-work-was-called-lost.md)
- [A job chose what its rerun showed](a-job-chose-what-its-rerun-showed.md)
- [A module that nothing imports was recorded](a-module-that-nothing-imports-was-recorded.md)
- [A notebook lacked the notebook that it ran](a-notebook-lacked-the-notebook-that-it-ran.md)
- [A notebook succeeded without running](a-notebook-succeeded-without-running.md)
- [A rerun differed by the folder in its error](a-rerun-differed-by-the-folder-in-its-error.md)
- [A rerun took a process id for a difference](a-rerun-took-a-process-id-for-a-difference.md)
- [A script was refused for its first line](a-script-was-refused-for-its-first-line.md)
- [A script's continuation for another device stayed on the old one](a-continuation-stayed-on-the-old-device.md)
- [A set-back script continued twice](a-set-back-script-continued-twice.md)
- [Printed lines swelled a runner](printed-lines-swelled-a-runner.md)

## `internal/script/process`

- [A linked conda environment lost its files in the sandbox](a-linked-conda-environment-lost-its-files-in-the-sandbox.md)
- [A script's request crashed its runner](a-script-crashed-its-runner.md)
- [One script's memory stopped its runner's unit](a-scripts-memory-stopped-its-runners-unit.md)
- [The throttle woke a paused script](the-throttle-woke-a-paused-script.md)

## `internal/script/record`

- [A long record swelled its runner](a-long-record-swelled-its-runner.md)

## `internal/script/workspace`

- [A changed file passed for the first one](a-changed-file-passed-for-the-first.md)
- [A folder that was renamed and back vanished](a-folder-renamed-and-back-vanished.md)
- [A large mapped file in memory passed for unchanged](a-large-mapped-file-in-memory-passed-for-unchanged.md)
- [A later job was blamed for a monitor's log](a-later-job-was-blamed-for-a-monitors-log.md)
- [A lease on a large file failed a program's open](a-lease-on-a-large-file-failed-a-programs-open.md)
- [A missed file admitted its namesakes](a-missed-file-admitted-its-namesakes.md)
- [A program's output was dropped in silence](a-programs-output-was-dropped.md)
- [A resume's copy cost a user her files](a-resumes-copy-cost-a-user-her-files.md)
- [A resume's copy was open to others, and counted twice](a-resumes-copy-was-open-to-others.md)
- [A script that only queried a database cost it 50 rows](a-query-cost-a-database-its-rows.md)
- [A script that pruned the cache deleted the user's project](pruning-the-cache-deleted-a-project.md)
- [A script's files lost their times](a-script-lost-its-files-times.md)
- [A start that was cut off, with another cache, wrote on](a-cut-off-start-with-another-cache-wrote-on.md)
- [A superseded start wrote on](a-superseded-start-wrote-on.md)
- [Files were deleted with a resume's copy](files-were-deleted-with-a-resumes-copy.md)
- [Publishing undid the user's changes](publishing-undid-the-users-changes.md)
- [Publishing wrote into a backup of hard links](publishing-wrote-into-a-backup.md)
- [Rotated repositories lost their `.git`](rotated-repositories-lost-their-git.md)

## `provider`

- [A Go device's float became a whole number](a-go-devices-float-became-a-whole-number.md)
- [A provider's shots were streamed twice](shots-streamed-twice.md)
- [A removed agent's successor lost every earlier window, and was stopped by each](successor-loses-windows.md)
- [A session replaced the shots that it could not read](a-session-replaced-unreadable-shots.md)
- [A slow check hid a device's error](a-slow-check-hid-a-devices-error.md)
- [A standby that lacked a device removed it](a-standby-removed-a-device.md)
- [An outcome lacks the settings that came while it ran](an-outcome-lacks-later-settings.md)
- [Another job's pace wasted every turn](another-jobs-pace-wasted-every-turn.md)
- [One silent device kept its whole agent from starting](silent-device-at-start.md)
- [Results carried an old calibration](results-carried-an-old-calibration.md)
- [Results that came in time were thrown away](a-lists-results-were-thrown-away.md)
- [The circuits of a list that failed ran twice](a-failed-list-ran-twice.md)

## `python/tests`

- [A Python connection that lived through a recovery was stuck](python-through-a-recovery.md)
- [A Python connection waited for a service's log](python-waited-for-a-services-log.md)
- [A Qiskit block read the outer register of the same name](a-block-read-the-outer-register.md)
- [A Qiskit block's variable hid a register of the same name](a-blocks-variable-hid-a-register.md)
- [A Qiskit job ran on in other jobs' windows](qiskit-job-outlives-window.md)
- [A Qiskit loop ran with other angles than it was given](a-loops-angles-were-misprinted.md)
- [A backend for one device ran circuits on another](backend-ran-on-another-device.md)
- [A backend that was forked by default missed its provider's changes](a-forked-simulator-missed-changes.md)
- [A backend that was forked unasked gave wrong shots, or hung](a-backend-forked-unasked.md)
- [A backup made a crash's mode the user's](a-backup-made-a-crashs-mode-the-users.md)
- [A booking overrode a run's needs](a-booking-overrode-a-runs-needs.md)
- [A booking that had moved grew when it took its rest](a-moved-booking-grew.md)
- [A breakpoint missed spawned workers](a-breakpoint-missed-spawned-workers.md)
- [A busy second used up a command's three tries](short-turns-used-up-a-commands-tries.md)
- [A cancelled script lost its files](a-cancelled-script-lost-its-files.md)
- [A changed input did not interrupt](a-changed-input-did-not-interrupt.md)
- [A channel was closed after its modules](a-channel-was-closed-after-its-modules.md)
- [A command that a session split was overtaken](a-split-command-was-overtaken.md)
- [A command that grew in a session ended it](text-that-grew-ended-a-session.md)
- [A command that kept moving never ended](a-moving-command-never-ended.md)
- [A command that never began was unknown](a-command-that-never-began-was-unknown.md)
- [A command that never ended left its device up and useless](command-keeps-its-device.md)
- [A connection ignored its timeout while nothing was verified](python-timeout-while-unverified.md)
- [A continuation doubled rows in silence](a-continuation-doubled-rows-in-silence.md)
- [A continued script was late for its own booking](a-continued-script-was-late-for-its-booking.md)
- [A controlled custom gate passed for the standard one of its name](a-controlled-gate-passed-for-a-standard-one.md)
- [A controlled gate of a library class passed for a standard gate](a-library-gate-passed-for-another.md)
- [A controlled subclass ran as a standard gate](a-controlled-subclass-ran-as-a-standard-gate.md)
- [A cut command waits for a busy device](a-cut-command-waits-for-a-busy-device.md)
- [A database that gave text as bytes failed a step](a-database-that-gave-text-as-bytes-failed-a-step.md)
- [A dead qubit hid all estimates](a-dead-qubit-hid-all-estimates.md)
- [A deep result failed its dependent](a-deep-result-failed-its-dependent.md)
- [A dependent's continuation lost its sources](a-continuation-lost-its-sources.md)
- [A drained or silent agent used up a job's time](a-drain-used-up-a-jobs-time.md)
- [A failed status request kept a device down](a-failed-status-request-kept-a-device-down.md)
- [A figure on hold lost the shots behind it](a-held-figure-lost-its-shots.md)
- [A file outside the folders was read unnamed](a-file-outside-the-folders-was-read-unnamed.md)
- [A finished run kept its device](a-finished-run-kept-its-device.md)
- [A folder's name pinned all its paths](a-folders-name-pinned-all-its-paths.md)
- [A forked Python client lost messages](python-fork.md)
- [A generator's commands all ran its last values](generator-ran-its-last-values.md)
- [A helper computed with other values](a-helper-computed-with-other-values.md)
- [A helper read other files in compiled code](a-helper-read-other-files-in-compiled-code.md)
- [A helper wrote a table's header again](a-helper-wrote-a-tables-header-again.md)
- [A helper's `set_result` was dropped](a-helpers-result-was-dropped.md)
- [A helper's call built on a rejected one](a-helpers-call-built-on-a-rejected-one.md)
- [A job that the vendor had forgotten blocked its device](a-forgotten-job-blocked-its-device.md)
- [A job's inputs had bare circuits](a-jobs-inputs-had-bare-circuits.md)
- [A job's reader could test guesses at a private file](a-reader-could-guess-a-private-file.md)
- [A job's readers got every file that it wrote](a-jobs-readers-got-every-file-that-it-wrote.md)
- [A joint booking was found again as its first device](session-joint-ids.md)
- [A killed `submit` left part of its batch running](a-killed-submit-left-part-of-its-batch.md)
- [A large outcome ended its session](a-large-outcome-ended-its-session.md)
- [A log behind a link stopped a resume](a-log-behind-a-link-stopped-a-resume.md)
- [A long item could not start](a-long-item-could-not-start.md)
- [A mended exception shifted a script's requests](a-mended-exception-shifted-a-scripts-requests.md)
- [A metric's CSV stopped at 100 jobs](a-metrics-csv-stopped-at-100-jobs.md)
- [A moved file was read unnamed](a-moved-file-was-read-unnamed.md)
- [A moved folder passed for a new one](a-moved-folder-passed-for-a-new-one.md)
- [A moved sweep named one device, and lent its settings to another](a-moved-sweep-named-one-device.md)
- [A name that a step printed stopped its resume](a-printed-name-stopped-a-resume.md)
- [A narrow booking took a wide session](a-narrow-booking-took-a-wide-session.md)
- [A new provider broke mitigation on any device](a-new-provider-broke-mitigation.md)
- [A new wheel blocked a resume](a-new-wheel-blocked-a-resume.md)
- [A noisy while loop never ended](a-noisy-while-loop-never-ended.md)
- [A notebook that was cancelled under `reprise run` lost its plots](a-cancelled-notebook-lost-its-plots.md)
- [A pause of an isolated device's process failed a short command for good](paused-simulator-blamed-the-command.md)
- [A pickle was of no use where its client had been closed](pickle-of-a-closed-client.md)
- [A pickled client acted as another user](a-pickled-client-acted-as-another-user.md)
- [A pickled handle held its token](a-pickle-held-its-token.md)
- [A plain confirmation cost a script its booking](a-plain-confirmation-cost-a-script-its-booking.md)
- [A pool that does not fork could not be given a job](python-pickled-handles.md)
- [A pool's program left its draft](a-pools-program-left-its-draft.md)
- [A private run joined a shared booking](a-private-run-joined-a-shared-booking.md)
- [A process pool's callbacks overlapped](a-process-pools-callbacks-overlapped.md)
- [A program began in the crash's folder](a-program-began-in-the-crashs-folder.md)
- [A program's file cost a step its result](a-programs-file-cost-a-step-its-result.md)
- [A program's unrecorded file went unmentioned](a-programs-unrecorded-file-went-unmentioned.md)
- [A pub named other pubs' settings and devices](a-pub-named-other-pubs-settings.md)
- [A queued batch could not be told from a mistyped one](queued-batches-could-not-be-told-from-mistyped-ones.md)
- [A reader could not continue a project's script](a-reader-could-not-continue-a-script.md)
- [A refusal made Python's sender misjudge its messages](a-refusal-made-a-sender-misjudge-its-messages.md)
- [A refused `send_all` had delivered most of its messages](a-refused-send-had-delivered-most-messages.md)
- [A refused save interrupted its script](a-refused-save-interrupted-its-script.md)
- [A refused send changed a connection's origin](a-refused-send-changed-a-connections-origin.md)
- [A register that was stored in a bit kept its lowest bit](a-store-kept-the-lowest-bit.md)
- [A rejected request was never answered](session-rejected-request.md)
- [A renamed folder lacked what the job had removed](a-renamed-folder-lacked-what-the-job-had-removed.md)
- [A repeated `submit` called its job cancelled](a-repeated-submit-called-its-job-cancelled.md)
- [A reply from another part made a Python connection drop replies](python-reply-from-another-part.md)
- [A repository stayed behind when a resume moved its folder](a-repository-stayed-behind-in-a-resume.md)
- [A rerun left out what steps had emitted](a-rerun-left-out-what-steps-emitted.md)
- [A rerun of another's script had no limits](a-rerun-of-anothers-script-had-no-limits.md)
- [A rerun's sandbox had no locks](a-reruns-sandbox-had-no-locks.md)
- [A restart threw shots away for nothing](a-restart-threw-shots-away-for-nothing.md)
- [A restarted agent could meet equipment that was still at work](a-restart-met-running-equipment.md)
- [A resume applied a step again to a file that had moved on](a-resume-applied-a-step-to-a-file-that-had-moved-on.md)
- [A resume changed the user's large file at once](a-resume-changed-a-large-file-at-once.md)
- [A resume deleted a file's only copy](a-resume-deleted-a-files-only-copy.md)
- [A resume destroyed another job's writes](a-resume-destroyed-another-jobs-writes.md)
- [A resume doubled rows behind a link](a-resume-doubled-rows-behind-a-link.md)
- [A resume doubled rows in another folder](a-resume-doubled-rows-in-another-folder.md)
- [A resume lost or doubled skipped steps' rows](a-resume-lost-or-doubled-skipped-steps-rows.md)
- [A resume overwrote an input that its job had updated](a-resume-overwrote-the-jobs-own-input.md)
- [A resume probed the crash's files](a-resume-probed-the-crashs-files.md)
- [A resume ran saved steps on later files](a-resume-ran-saved-steps-on-later-files.md)
- [A resume took back results, but not their marks](a-resume-took-back-results-but-not-their-marks.md)
- [A resume wiped out its skipped steps' rows](a-resume-wiped-out-its-skipped-steps-rows.md)
- [A resume wrote through a link](a-resume-wrote-through-a-link.md)
- [A resume's copy failed its job for good](a-resumes-copy-failed-its-job.md)
- [A retrieved result was named after another device](a-retrieved-result-named-another-device.md)
- [A routed loop jumped past its swaps](a-routed-loop-jumped-past-its-swaps.md)
- [A run took its booking's readers](a-run-took-its-bookings-readers.md)
- [A runner held printed lines uncounted](a-runner-held-printed-lines-uncounted.md)
- [A runner restarted a script without end](a-runner-restarted-a-script-without-end.md)
- [A runner without a sandbox dropped a changed large input](a-runner-dropped-a-changed-large-input.md)
- [A sampler read missing shots as zeros](sampler-read-missing-shots-as-zeros.md)
- [A sandbox lost a linked Python](a-sandbox-lost-a-linked-python.md)
- [A save returned before its job had the output](a-save-returned-before-its-job-had-the-output.md)
- [A saved step failed on a temporary name](a-saved-step-failed-on-a-temporary-name.md)
- [A saved value came back as another](a-saved-value-came-back-as-another.md)
- [A script held memory that its limit missed](a-script-hid-its-memory.md)
- [A script that had just been interrupted read as running](an-interrupted-script-read-as-running.md)
- [A script that moved its input was interrupted](a-moved-input-interrupted-its-script.md)
- [A script that you reran could act with your token](a-rerun-script-acted-with-your-token.md)
- [A script's continuation hid what it borrowed](a-scripts-continuation-hid-its-loan.md)
- [A script's own backup interrupted it](a-scripts-own-backup-interrupted-it.md)
- [A script's record and pipes counted against no limit](a-scripts-record-and-pipes-counted-against-no-limit.md)
- [A script's values named `session` were dropped](a-scripts-values-named-session-were-dropped.md)
- [A second backend object ran a wrongly routed circuit](a-second-backend-ran-a-wrongly-routed-circuit.md)
- [A seed of 0 seeded nothing, and a seed of 010 was 8](a-seed-of-zero-seeded-nothing.md)
- [A served backend swapped two measurements into one bit](served-backend-swaps-measurements.md)
- [A session died of the work that it had accepted](session-out-of-memory.md)
- [A session dropped the `noisy` flags of streamed shots](session-noisy-shots.md)
- [A session expired while its batch arrived](a-session-expired-while-its-batch-arrived.md)
- [A session ran a command twice](a-session-ran-a-command-twice.md)
- [A session returned one piece of a command as the whole](one-piece-returned-as-the-whole.md)
- [A session that may move waited for a dead device](a-moving-session-waited-for-a-dead-device.md)
- [A session's usage counted its script's interruption](a-sessions-usage-counted-its-scripts-interruption.md)
- [A simulator computed on after its provider had gone](simulator-outlived-its-provider.md)
- [A skipped step deleted files behind a link](a-skipped-step-deleted-through-a-link.md)
- [A skipped step hid a stop in a package](a-skipped-step-hid-a-stop-in-a-package.md)
- [A skipped step left Qiskit's counters behind](a-skipped-step-left-qiskits-counters-behind.md)
- [A skipped step left captured output empty](a-skipped-step-left-captured-output-empty.md)
- [A skipped step lost its captured plot](a-skipped-step-lost-its-captured-plot.md)
- [A skipped step lost its log and its tables](a-skipped-step-lost-its-log-and-tables.md)
- [A skipped step lost its scratch files](a-skipped-step-lost-its-scratch-files.md)
- [A skipped step lost the files that its pool wrote](a-skipped-step-lost-its-pools-files.md)
- [A skipped step returned a path into the old folder](a-skipped-step-returned-a-path-into-the-old-folder.md)
- [A slip inside a session stopped the corrected script](a-slip-inside-a-session-stopped-the-corrected-script.md)
- [A slow test passed for a held lock](a-slow-test-passed-for-a-held-lock.md)
- [A stall left a session's command in tiny pieces](a-stall-left-a-command-in-tiny-pieces.md)
- [A stall let a booking end late](a-stall-let-a-booking-end-late.md)
- [A stated start was refused as late after an idle epoch](a-first-release-booking-was-refused-as-late.md)
- [A status did not equal its name](a-status-did-not-equal-its-name.md)
- [A step returned a copy of the script's object](a-step-returned-a-copy-of-the-scripts-object.md)
- [A step that changed /tmp was computed again](a-step-that-changed-tmp-was-computed-again.md)
- [A step with scratch files lost its result to random names](a-step-with-scratch-files-lost-its-result-to-random-names.md)
- [A step's entry held the user's token](a-steps-entry-held-the-users-token.md)
- [A step's view became a copy](a-steps-view-became-a-copy.md)
- [A stopped Python provider gave commands no time](a-stopped-python-provider-gave-commands-no-time.md)
- [A stopped resume left files taken back](a-stopped-resume-left-files-taken-back.md)
- [A streamed command ended early on a busy machine](a-streamed-command-ended-early-on-a-busy-machine.md)
- [A sweep gave the gates in a block one point's value](a-sweep-gave-blocks-its-last-value.md)
- [A test met its window's end](a-test-met-its-windows-end.md)
- [A test of revoking raced the runner's silence](a-test-of-revoking-raced-the-runners-silence.md)
- [A test of searches failed once in CI](a-search-test-failed-once-in-ci.md)
- [A test timed a result by its epoch](a-test-timed-a-result-by-its-epoch.md)
- [A test took one read of a log to be as late as an earlier one](a-test-read-two-logs-as-one.md)
- [A test used its script as a timer](a-test-used-its-script-as-a-timer.md)
- [A user's edit made a new folder pass for a used one](a-users-edit-made-a-new-folder-pass-for-used.md)
- [A vendor was asked too often](a-vendor-was-asked-too-often.md)
- [A vendor's gate replaced its namesake](a-vendors-gate-replaced-its-namesake.md)
- [A vendor's job outlived the kit's crash](a-vendors-job-outlived-a-crash.md)
- [A vendor's results went to the wrong circuits, and lost their order](a-vendors-results-were-taken-on-trust.md)
- [An agent outlived its provider](an-agent-outlived-its-provider.md)
- [An analog stream could not be joined, or came back empty](an-analog-stream-could-not-be-joined.md)
- [An array's log was empty without a word](an-arrays-log-was-empty-without-a-word.md)
- [An array's retry chose its packages anew](a-retry-chose-its-packages-anew.md)
- [An early `window_ended` let later commands overtake](an-early-end-let-commands-overtake.md)
- [An edited script ran under the old record](an-edited-script-ran-under-the-old-record.md)
- [An empty piece cost a row its shots](an-empty-piece-cost-a-row-its-shots.md)
- [An executor hid a forked simulator's other run options](an-executor-hid-the-other-run-options.md)
- [An idle pool stopped a resume](an-idle-pool-stopped-a-resume.md)
- [An input database's connection had another type](an-input-databases-connection-had-another-type.md)
- [An isolated simulator repeated its shots](simulator-repeated-its-shots.md)
- [An item's false never reached a script](an-items-false-never-reached-a-script.md)
- [An item's false touched other options](an-items-false-touched-other-options.md)
- [An operator's resume could send a message twice](an-operators-resume-could-send-twice.md)
- [An outcome with gaps read as sound](an-outcome-with-gaps-read-as-sound.md)
- [An overlong command was tried again on a busy machine](an-overlong-command-was-tried-again.md)
- [Another folder's files passed for the job's](another-folder-passed-for-the-jobs.md)
- [Another program's large file stopped a resume](anothers-large-file-stopped-a-resume.md)
- [Another run passed for a script's program](another-run-passed-for-a-scripts-program.md)
- [Bad cells and inline dependencies got a library's error](bad-cells-and-dependencies-got-a-librarys-error.md)
- [Cancelled commands started when their device came back](session-cancelled-commands-started.md)
- [Close noise factors inflated small terms](close-noise-factors-inflated-terms.md)
- [Ctrl-C during `result()` dropped a reply](python-interrupted-wait.md)
- [Each unread `backend.run` kept a thread and a socket](python-unread-results.md)
- [Failed Python work read as a success](failed-work-read-as-a-success.md)
- [Few shots got too few twirls](few-shots-got-too-few-twirls.md)
- [Folds of iswap had too much noise](folds-of-iswap-had-too-much-noise.md)
- [Left-out shots were replaced at a turn's end](left-out-shots-were-replaced-at-a-turns-end.md)
- [Like circuits were routed differently](like-circuits-were-routed-differently.md)
- [Long circuits failed on a healthy, idle device](session-window-end-attempts.md)
- [Looking at a step's changes spoiled its dicts](looking-at-a-steps-changes-spoiled-dicts.md)
- [Measurements that conditions read were dropped or inverted](measurements-that-conditions-read-were-changed.md)
- [Mitigation went to a device that had just joined](mitigation-went-to-a-newcomer.md)
- [One bad circuit failed its whole list](one-bad-circuit-failed-its-list.md)
- [One bad key spoiled every later send](python-unencodable-send.md)
- [One circuit on a served Aer took down all its provider's devices](served-simulator-holds-provider.md)
- [One device's attempts counted on the next](one-devices-attempts-counted-on-the-next.md)
- [One failed circuit hid a Cirq batch](one-failed-circuit-hid-a-cirq-batch.md)
- [One failed status call cancelled a sound job](one-failed-status-cancelled-a-job.md)
- [One node with an old certificate stopped a Python client](python-one-untrusted-node.md)
- [One throttled request let two of a vendor's jobs overlap](one-throttled-request-let-two-jobs-overlap.md)
- [Only the first failed question was repeated](only-the-first-failed-question-was-repeated.md)
- [Outcomes of an untrusted session were returned as sound](outcomes-of-an-untrusted-session.md)
- [Paths stayed with another runner's packages](paths-stayed-with-another-runners-packages.md)
- [Python gave up at a busy proxy](python-gave-up-at-a-busy-proxy.md)
- [Python gave up on a named job](python-gave-up-on-a-named-job.md)
- [Python used a proxy for a host that was exempt](no-proxy-was-read-more-narrowly.md)
- [Qiskit conditions took the wrong branch where a literal gave the width](widths-in-qiskit-expressions.md)
- [Readout was corrected for other qubits](readout-was-corrected-for-other-qubits.md)
- [Reprise took its own reading of a file for the script's](reprise-took-its-own-reading-for-the-scripts.md)
- [Routing a circuit froze a provider](routing-froze-a-provider.md)
- [Sound sessions failed in a `finally`](sound-sessions-failed-in-a-finally.md)
- [Streams that kept breaking only repeated themselves](broken-streams-only-repeated-themselves.md)
- [System V memory counted against no limit](system-v-memory-counted-against-no-limit.md)
- [Tests read a lagging record once](tests-read-a-lagging-record-once.md)
- [The Estimator gave wrong values for projectors](projectors-in-observables.md)
- [The Estimator's error bars were too wide](error-bars-were-too-wide.md)
- [The Python client replaced another module's `Lock`](locks-of-a-module-that-wraps-httpcore.md)
- [The crash trials lost a minute after each killed agent](a-minute-lost-after-each-killed-agent.md)
- [The debugger changed a step's stored value](the-debugger-changed-a-steps-stored-value.md)
- [The guard on links stopped sound resumes](the-guard-on-links-stopped-sound-resumes.md)
- [The handle of a lost job took another job for its own](python-handle-of-a-lost-job.md)
- [The kit cancelled a researcher's gates](the-kit-cancelled-a-researchers-gates.md)
- [The kit relied on what Qiskit leaves open](the-kit-relied-on-what-qiskit-leaves-open.md)
- [The list of commands misnamed an early `window_ended`](commands-misnamed-an-early-end.md)
- [The name `session` found the sessions' log](the-name-session-found-the-sessions-log.md)
- [The order of asyncio's tasks stopped a resume](asyncios-order-stopped-a-resume.md)
- [The runtime's Estimator kept a circuit's final measurements](the-runtime-estimator-kept-final-measurements.md)
- [The unset part of an array stopped a resume](an-unset-part-of-an-array-stopped-a-resume.md)
- [Threads that shared a queue could not resume](threads-that-shared-a-queue-could-not-resume.md)
- [Two more kinds of outcome ended a session](two-more-outcomes-ended-a-session.md)
- [Two tests that failed once under load](two-tests-that-failed-under-load.md)
- [Waiting shots filled a session](short-phases-filled-a-session.md)
- [Why named a script's previous outcome](why-named-a-scripts-previous-outcome.md)
- [`Evidence.rerun` gave other values than `Job.rerun`](evidence-rerun-values.md)
- [`ask` returned the answer to the question before](python-late-answer.md)
- [`ask` was blamed for an earlier question that had got a spare reply](ask-blamed-after-a-spare-reply.md)
- [`ask` was blamed for another message's rejection](ask-blamed-for-another-rejection.md)
- [`diff` ignored a continuation's replies](diff-ignored-a-continuations-replies.md)
- [`diff` missed a continuation's changed circuit](diff-missed-a-continuations-circuit.md)
- [`rerun --as` had no sandbox](rerun-as-had-no-sandbox.md)
- [`why` found no input behind a decision](why-found-no-input-behind-a-decision.md)

## `test/doclinks`

- [The release archive's pages had dead links](dead-links-in-the-release.md)

## `test/e2e`

- [A build with earlier semantics served no rules](a-test-build-served-no-rules.md)
- [A job that had not started read `running`](an-unstarted-job-read-running.md)
- [A job's control characters reached an operator's terminal](control-characters-in-errors.md)
- [A list of reservations was cut in silence](reservations-cut-in-silence.md)
- [A node with an empty disk passed for having its files](an-empty-disk-passed-for-having-its-files.md)
- [A read-only folder left a new member behind, and did not say so](a-read-only-folder-left-a-member-unnamed.md)
- [A record without prints trusted a moved folder](a-record-without-prints-trusted-a-moved-folder.md)
- [A repeated `send --reply` printed a later reply](a-repeated-send-printed-a-later-reply.md)
- [A restore added simulators](a-restore-added-simulators.md)
- [A restore forgot who had joined, and the first token](a-restore-forgot-who-had-joined.md)
- [A session lost replies across an upgrade](a-session-lost-replies-across-an-upgrade.md)
- [A suspended job broke the last release's Python package](a-suspended-job-broke-released-clients.md)
- [A worker ran out of address space](a-worker-ran-out-of-address-space.md)
- [An empty cluster was founded after a failed restore](an-empty-cluster-after-a-failed-restore.md)
- [An epoch too large for an entry](epoch-too-large-for-an-entry.md)
- [An old image of a grown cluster's founder forked it](an-old-founder-forked-its-cluster.md)
- [An older copy of the folder gave an agent's name twice](an-older-folder-gave-a-name-twice.md)
- [An overwritten login outlasted the logout](an-overwritten-login-outlasted-logout.md)
- [An unknown flag gave no JSON](an-unknown-flag-gave-no-json.md)
- [Disks that were replaced in turn lost a file](disks-replaced-in-turn-lost-a-file.md)
- [One node's `replicas = 1` forked a lane](an-edited-shape-forked-a-lane.md)
- [Six tests failed in one busy run](six-tests-failed-in-one-busy-run.md)
- [The fifth release skipped a program's step](the-fifth-release-skipped-a-programs-step.md)
- [The path of an S3 URL was ignored](the-path-of-an-s3-url-was-ignored.md)
- [The status showed a minority's view](the-status-showed-a-minoritys-view.md)
- [`init` took an address twice](init-took-an-address-twice.md)
- [`remove` and `revoke` acted on another cluster](commands-acted-on-another-cluster.md)
- [`replace` removed a node and added none; `add-journal` could not be finished](a-node-that-replaced-itself.md)
- [`reprise send` without a value sent empty bytes](send-without-a-value-sent-bytes.md)
- [`up` advised an edit that stopped the cluster](up-advised-an-edit-that-stopped-the-cluster.md)
- [`up` founded an empty cluster over a typing error](an-empty-cluster-over-a-typing-error.md)
- [`up` waited for a removed agent](up-waited-for-a-removed-agent.md)

## `test/golden`

- [A restore changed the rules in silence](a-restore-changed-the-rules-in-silence.md)
- [Rules that changed under one number](rules-changed-under-one-number.md)

## `test/purity`

- [A test trusted the build cache for the compiler's listing](a-test-trusted-the-build-cache-for-a-listing.md)

## Others

- [A census missed a promise, and committed entries were lost](a-census-missed-a-promise.md)
- [A client of a restore acted on the original cluster](a-client-of-a-restore-acted-on-the-original.md)
- [A cut command fails in a long booking](a-cut-command-fails-in-a-long-booking.md)
- [A fetch lacked a cancelled script's files](a-fetch-lacked-a-cancelled-scripts-files.md)
- [A file that was set back passed for a copy](a-file-that-was-set-back-passed-for-a-copy.md)
- [A flood got its sender's other calls refused](a-flood-got-its-senders-other-calls-refused.md)
- [A folder was listed in another order](a-folder-was-listed-in-another-order.md)
- [A forgotten job's reply came twice](a-forgotten-jobs-reply-came-twice.md)
- [A fresh copy lost steps' updates](a-fresh-copy-lost-steps-updates.md)
- [A gate ran otherwise than its class said](a-gate-ran-otherwise-than-its-class-said.md)
- [A hostile job stalls other routes on busy cores](a-hostile-job-stalls-routes-on-busy-cores.md)
- [A job from the original disks bore the restore's number](a-job-of-the-original-bore-the-restores-number.md)
- [A job that was said to be refused ran](refused-job-that-ran.md)
- [A job used inputs that it had not recorded](a-job-used-inputs-that-it-had-not-recorded.md)
- [A late copy undid an unshare](a-late-copy-undid-an-unshare.md)
- [A long request starved](a-long-request-starved.md)
- [A lost cluster left part of a batch to run](a-lost-cluster-left-part-of-a-batch.md)
- [A lost node that returned late was overwritten in silence](lost-node-overwritten.md)
- [A move ended the watch for a pause](a-move-ended-the-watch-for-a-pause.md)
- [A new client stopped old scripts](a-new-client-stopped-old-scripts.md)
- [A new folder still lacks some of steps' updates](a-new-folder-still-lacks-some-updates.md)
- [A node that a restore left behind entered the new archive](a-stray-entered-a-restored-archive.md)
- [A node that returned with a lane that was given up led the new one](a-returning-node-led-a-lane-added-again.md)
- [A node that served nothing was ready](a-node-that-served-nothing-was-ready.md)
- [A path that the script spelled out moved](a-spelled-out-path-moved.md)
- [A pool's callbacks waited for each other](a-pools-callbacks-waited-for-each-other.md)
- [A recovered node took a mount point for a new archive](a-recovered-node-archived-beneath-the-mount.md)
- [A recovery that was repeated with a better disk stopped the empty nodes](a-repeated-recovery-stopped-empty-nodes.md)
- [A refusal hid that an upgrade was unfinished](a-refusal-hid-that-an-upgrade-was-unfinished.md)
- [A repeated report of wrong sends reached jobs outside the first one's scope](a-repeated-mismatch-reached-other-jobs.md)
- [A replica that could not write was worse than a dead one](a-stuck-disk-passed-for-a-working-one.md)
- [A restore of a restored cluster ended earlier than that had begun](a-young-restore-ended-early.md)
- [A resume changed a file twice](a-resume-changed-a-file-twice.md)
- [A resume copied a colleague's data](a-resume-copied-a-colleagues-data.md)
- [A resume drew its samples again](a-resume-drew-its-samples-again.md)
- [A resume dropped the last save](a-resume-dropped-the-last-save.md)
- [A resume lost its copy of the files](a-resume-lost-its-copy.md)
- [A resume overwrote a file that others had added to](a-resume-overwrote-a-shared-file.md)
- [A resume raised a passing exception again](a-resume-raised-a-passing-exception-again.md)
- [A resume set an output back](a-resume-set-an-output-back.md)
- [A resume stopped in every folder](a-resume-stopped-in-every-folder.md)
- [A resume's copy was unlike the folder](a-resumes-copy-was-unlike-the-folder.md)
- [A runner misjudged a script's status and memory](a-runner-misjudged-a-script.md)
- [A script's command ran twice](a-scripts-command-ran-twice.md)
- [A script's continuation borrowed its failure](a-continuation-borrowed-its-failure.md)
- [A script's continuation paid again for what the first job had](a-continuation-paid-again.md)
- [A script's own seed was ignored](a-scripts-seed-was-ignored.md)
- [A session's second stream missed replies in silence](a-second-stream-missed-replies.md)
- [A skipped step left the script with other values](a-skipped-step-left-other-values.md)
- [A skipped step lost its result, batches and exception](a-skipped-step-lost-its-effects.md)
- [A slow twin cost a job every short window](a-slow-twin-cost-every-short-window.md)
- [A smaller pool ran commands twice](a-smaller-pool-ran-commands-twice.md)
- [A step gave the result of other arguments](a-step-gave-the-result-of-other-arguments.md)
- [A step that ran again did things twice](a-step-that-ran-again-did-things-twice.md)
- [A step's fresh file was put back](a-steps-fresh-file-was-put-back.md)
- [A stream passed replies that it had missed at a new journal node](replies-missed-at-a-new-relay.md)
- [A task's child generators followed its worker](a-tasks-children-followed-its-worker.md)
- [A trimmed file was updated twice](a-trimmed-file-was-updated-twice.md)
- [A wrong copy was asked what had been sent](a-wrong-copy-was-asked-what-was-sent.md)
- [Access outlasted its end by three routes](access-outlasted-its-end-by-three-routes.md)
- [An upgrade stopped running scripts](an-upgrade-stopped-running-scripts.md)
- [CI could pass without Python's tests](ci-could-pass-without-pythons-tests.md)
- [Five fresh seeds break promises](five-fresh-seeds-break-promises.md)
- [Growth and starts counted different workers](growth-and-starts-counted-different-workers.md)
- [Growth waited for a stopped spare that knew](growth-waited-for-a-stopped-spare-that-knew.md)
- [Growth went by what nodes had not saved](growth-went-by-what-nodes-had-not-saved.md)
- [Helpers drew the same random numbers](helpers-drew-the-same-numbers.md)
- [Late replies never caught up](late-replies-never-caught-up.md)
- [Leaving out repeated lines lost rows](leaving-out-repeated-lines-lost-rows.md)
- [Modules were left out of the record](modules-were-left-out-of-the-record.md)
- [New jobs kept an old format's faults](new-jobs-kept-an-old-formats-faults.md)
- [No Python session ran under semantics 1](no-session-under-the-first-semantics.md)
- [Nodes of an earlier release broke a restored cluster](an-earlier-release-broke-a-restore.md)
- [One cut link kept restarted replicas out](a-cut-link-blocked-a-start.md)
- [Ordinary scripts did not repeat, or waited](ordinary-scripts-did-not-repeat.md)
- [Printed lines were lost or torn](printed-lines-were-lost-or-torn.md)
- [Queued commands made a journal node replay their job again and again](queued-commands-were-replayed-again-and-again.md)
- [Racing tasks stopped a resume](racing-tasks-stopped-a-resume.md)
- [Refused dependents stalled the grid](refused-dependents-stalled-the-grid.md)
- [Replacements filled the cores](replacements-filled-the-cores.md)
- [Replies that a Go session dropped](replies-that-a-go-session-dropped.md)
- [Resumed nodes came by moves](resumed-nodes-came-by-moves.md)
- [Rules for jobs missed plans and rebookings](rules-for-jobs-missed-plans-and-rebookings.md)
- [Saved values came back changed](saved-values-came-back-changed.md)
- [Small packs refill slowly](small-packs-refill-slowly.md)
- [Starved leaders hand over in turn](starved-leaders-hand-over-in-turn.md)
- [Streams that ended after a power cut](streams-ended-after-a-power-cut.md)
- [The check of job numbers ignored doubted seals](the-check-of-job-numbers-ignored-doubted-seals.md)
- [The check of repeats read an old clock](the-check-of-repeats-read-an-old-clock.md)
- [The check of replies did not wait for a dispute](the-check-of-replies-did-not-wait-for-a-dispute.md)
- [The crash test missed a script's last evaluation](the-crash-test-missed-an-evaluation.md)
- [The gateway's tests failed on a loaded machine](gateway-tests-starved-each-other.md)
- [The simulator blamed a newcomer for full workers](the-simulator-blamed-a-newcomer-for-full-workers.md)
- [The simulator called lanes whole by a survey from before a loss](the-check-of-repairs-read-an-old-survey.md)
- [The simulator numbered a schedule's jobs by an old count of lanes](the-simulator-numbered-jobs-by-old-lanes.md)
- [Three kinds of failure in 4,000 fresh seeds](three-open-seeds.md)
- [Under semantics 1, a booking lost its rest when its device failed](a-booking-lost-its-rest-under-the-first-semantics.md)
- [Values that were compared in part passed for equal](values-were-compared-in-part.md)
- [Watching a script broke plain uses](watching-a-script-broke-plain-uses.md)
- [Workers that failed missed a growth](workers-that-failed-missed-a-growth.md)
- [`--each` cut a list at its inner commas](each-cut-a-list-at-its-inner-commas.md)
- [`may-stop` and `drain` cleared the wrong nodes](may-stop-cleared-the-wrong-nodes.md)
