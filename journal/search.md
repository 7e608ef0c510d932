# Searching a million jobs

## Problem

The only search read every job through `ListJobs`, so finding the oldest of a million by name took 10 s. It knew no tags, arguments, results or devices. The aim was 0.2 s for any of them.

## The index

| Option | Verdict |
|---|---|
| Read every job faster | Not built. Jobs take about 280 bytes each, and two JSON texts would be parsed for each. |
| A row for each value of each job, as the catalog's other indexes have | Not built. It adds about 15 rows to a job's three, and every merge rewrites them. A range such as `args.r > 1.5` comes in the order of values, while pages are in that of jobs. |
| A filter, a minimum and a maximum for each thousand jobs | Not built. Unrelated conditions each pass in every thousand, so their conjunction reads all jobs. |
| SQLite or Bleve beside the catalog | Not built. It would lie outside the [chain of checksums](history-index.md#the-catalog), and need a second commit that agrees with the first. |
| **A column for each field and 1,024 jobs, as one row of the catalog** | A search reads 2 to 13 bytes a job for each field that it names, whatever the operators. |

Columns only name candidates, and each candidate is then judged as a whole job. So a column may hold a stale value or leave out a long list, and neither gives a wrong answer.
Live and unsaved jobs are always candidates, so a job is indexed once, after its end, by the thread that saves the catalog.

A search holds the catalog's lock, for which submissions may wait. So it stops after 25 ms, and the gateway asks it to go on.

### Measured

A million made-up jobs have unique names, and fields that are independent of each other. Times are for the first 100 matches or all, on two cores of a busy machine, with the files in its cache.
Each range covers an operator and a researcher who owns a sixth of the jobs. The first two columns are from `go test ./internal/history/catalog -run - -bench .`, and the last is three calls of `client.runs` on a cluster with that catalog.

| Search, in ms | First version | Now | From Python |
|---|---|---|---|
| The oldest, by name | 48–77 | 51–53 | 45–72 |
| Part of a name | 125–207 | 54–59 | 56–87 |
| A common tag | 2–5 | 2–5 | 13–23 |
| Two tags and a state | 37–76 | 38–46 | 39–60 |
| The first minute, by date | 58–83 | 42–48 | 38–53 |
| A narrow range of an argument | 116–205 | 73–88 | 57–94 |
| Two arguments and a result | 120–201 | 87–92 | 59–100 |
| A device, a setting and an argument | 99–162 | 58–65 | 73–104 |

The first version ran the whole query once for each of a researcher's projects, compared operators as strings, and tested values of jobs that were already ruled out. We changed all three together.

The columns cost 108 of the catalog's 672 bytes a job, and 6 and 15 µs a job in two runs, on each control replica. A release's catalog gets its columns when it is first opened:
with a million jobs, the cluster answered a search 23 s after its start.

## Devices and settings

Settings are in the data lanes, and the catalog follows only the control lane.

| Option | Verdict |
|---|---|
| Index them in each data lane, and join | Not built. Every search would wait for every lane. It alone could cover the jobs of earlier releases. |
| Take the devices from the grid's grants | Not built. A window may give no result, and the grid knows no settings. |
| Send them with the cell's last request | Not built. A session that has run for a week would not be found, and checkpoints would hold the texts. |
| **The cell tells the grid at its first result from each** | One request for each pair, and one more report of the job. The grid keeps a hash, and the catalog each text once. |

The cost of that request to a stream of short jobs was not measured.

## A metric across runs

Reading 100 numbers from each of 500 jobs took 3.3 s with a call for each. `ReadMetric` reads eight logs at a time, and Python has the DataFrame in 0.22 to 0.30 s.
Nothing is stored for it, so each number is checked against its digest. Finding 10,000 runs takes Python 1.0 s, and making their table 0.5 s more.

## Second reading

A search [missed lists and objects](bugs/a-search-missed-lists-and-objects.md). It also read a document once for each condition, and its turn does not end inside a job. Two queries of 250 conditions,
over three results of 400,000 numbers, did not finish before their test was stopped. With one pass they take 0.8 s, and another search waited 0.4 s for them, on two cores of a busy machine.
Hundreds of `~` conditions on one very long text still cost a pass each.

The grid's transcripts hide `most_used`, which is the same in every start. `test_runs.py` holds the limit that it sets.

## Fine points

- Other conditions go with the condition on a device or a fault that is in their brackets, or that comes before them.
- A job lists 64 pairs of a device and its settings, of up to 64 KiB each. A job with more has `devices_omitted`, and meets every condition on devices. A job that may have inherited over 256 faults has `faults_omitted`, with the same effect.
- A job that began before semantics 4 lists no devices, and a script's continuation lists only those that it used itself. Their logs have the rest.
- A search inside a list of over 8 items, an object of over 32 or a text of over 256 bytes has to read each such job. Add a tag or a date to make it quick.
- In a script's arguments, the word after an option always counts as its value.
