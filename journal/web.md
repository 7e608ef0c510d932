# The web page

The page has to build with Go alone, show no more than the API would, open easily although the cluster's authority is
private, and stay usable when one job writes 400,000 records a second.

## Getting in

| Option | Verdict |
|---|---|
| Only the API port | Kept for sites that distribute their authority. For a first-time user it means clicking through a certificate warning and then pasting a token. |
| A loopback proxy with a cookie | Rejected unbuilt. Cookies ignore ports, so any other server on 127.0.0.1 that the user visits would receive it. |
| A loopback proxy with a fixed secret in the link | Rejected unbuilt. The link stays in terminals and in the browser's history. |
| A one-time secret in the fragment, traded for a bearer key | Chosen. The page has one way to call, and the proxy swaps the key for the real token. |

The command does not launch a browser, because the secret would then be in a process's arguments, which other users can read.

The proxy passes on 14 reading methods. With all of them, a stolen session could have made a token that outlived it. The
price is that the page has no cancel button, and shows the command instead.

Signing out once only forgot the key in one tab. It now has the proxy draw a new key and end the open calls. All browsers of one proxy
share the key, since they are one user's, and a key for each link would have outlived the next link that the same browser opened.

## Summaries on the server

The existing calls were not enough, by their limits alone: `ListReservations` stops at 10,000 and Corvane holds 20,300;
`ListJobs` cannot search, and returns arguments of up to 1 MiB each; `Logs` would send the browser every record.

`ViewService` is a separate service, so that what suits a page can change without touching the API that programs use. It
goes through the gateway's own checks. A timeline is 240 columns for at most about 40 rows and 24 series, whatever the job's size.
Deliveries and telemetry are read in their encoded form, without allocating.

We did not build stored roll-ups. They would make a whole large job instant, but would cost every job on the hot path, and
they would be the only thing shown that is not checked against a digest. Instead the first span is bounded, and longer ones
stream as they are read.

| First span; look-back for process names | Opening the 4,700-process job (3 runs) | Whole job | Load average on 32 cores |
|---|---|---|---|
| 32 MiB; 8 MiB | 3.4 to 6.4 s, for 2.9M records | 22.3 s for 20.2M | 112 |
| 12 MiB; 4 MiB | 0.64 to 0.88 s, for 1.1M records | 5.0 s for 14.6M | 65 |

The whole-job column ran the same code both times, and went from 0.9M to 2.9M records a second. So much of the gain in the
first column is the machine's load, and the smaller span explains a factor of about 2.5 at most.

The span is sized from 32 epochs in the job's middle. A job that is quiet there and loud elsewhere opens on too long a span,
which streams like any other.

Not measured: how much an open calendar, which asks the grid for one provider's windows at a time every 3 s, adds to route latency.

## No framework

Four views did not justify a build step. One function makes every element, and it only ever makes text nodes. Trusted Types
with no policy make the browser refuse `innerHTML` too. `tsc` checks the modules against declarations printed from the
protobuf descriptors, so a renamed field fails CI. Time charts are canvas, since 20,000 windows are redrawn at each zoom.
uPlot draws the plots.

## What tests and screenshots found

- `dialog.onclick = (e) => e.target === dialog && dialog.close()` returns false for every other click, which cancelled
  every link in a side panel. The browser test found it; screenshots could not.
- At Corvane's size, about 50 new jobs a second replaced the whole first page at each refresh. It now holds still under the pointer.
- Two faults a second apart hid each other's labels. Borrowed windows in green could not be told from analog ones in teal.
- A window revoked midway was drawn as lost from its start, although results had come from it.

Two faults were planted to check the tests. With strings inserted as markup and Trusted Types off, the hostile-text test failed, and
`script-src` still blocked the handler. With the viewer dropped from grid queries, both access tests failed.

A real divergence is tested by replacing a message in a stopped node's files with another of the same length and CRC, which
the log cannot notice and replay must. Only Chromium has been tried.

## Never still without saying so

To keep the keyboard's focus, views stopped refreshing while it was inside them. A click leaves the focus there too, so the
calendar and the records froze for good, and showed revoked windows as granted. Selected text froze every panel likewise. Now a
refresh hands the focus to the successor of the link or button, and only selected text pauses a panel: its own, under a label.
Comparing old and new trees would keep more, but the rows' handlers close over their data.

## Plotting a burst

Logical time stands still within an epoch, so a loop's 40 values share one column. "Ends at" showed that column's mean, −1.613 for a
run that ended at −1.8547. A series now carries its last number, and a second summary by order of emission: 240 buckets, joined in
pairs whenever they fill, so it needs no second pass. Sending the raw numbers was rejected unbuilt, as it needs a cut-off. The second summary is
dropped once the numbers reach half of the columns of time. Its cost on a large job was not measured.

## Bounds of the page

- `reprise web` keeps the token from the browser, refuses other hosts and origins, and passes on only the page's methods. The page may load only its own files, and parse no string as markup.
- A long job opens on its last 12 MiB of records, and **Whole job** reads the rest. A timeline shows about 40 rows, 2,000 windows, 24 plots and 20 faults. A search covers 32 MiB of records at a time.
