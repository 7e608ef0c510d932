# The web page said false things

**Found by.** A trial of the page in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A worker that had been dead for 30 s ran "22 copies". | The status repeated what it had last said. | The API gives no copies for a node that is not up. | `TestADeadWorkerRunsNothing` |
| A finished fault turned red when its provider failed again, and had no end or length. | The page went by whether the devices were down now. | A device lists the faults that keep it down, and a fault has its expected and real end. | `TestAFaultStaysOverWhenItsDevicesFailAgain` |
| Without a fault, one job both "terminated" and "succeeded". | Each containment test had a row. The first keeps a job's recorded messages, its end among them. | One row, with the second test's end. | `TestAChangedJobHasOneVerdict` |
