"""Sends each line of its input to a job, and prints what the client said of it. SIGINT interrupts a send."""

import signal
import sys

import reprise

sending = False


def interrupt(*_: object) -> None:
    global sending
    if sending:
        sending = False
        raise KeyboardInterrupt


def told(job: reprise.Job, text: str) -> str:
    global sending
    try:
        try:
            sending = True
            job.send(text)
        finally:
            sending = False
    except reprise.Unavailable:
        return "owed"
    except KeyboardInterrupt:
        return "unknown"
    except reprise.ApiError as error:
        return "unknown" if error.code in ("data_loss", "failed_precondition") else "refused"
    return "saved"


signal.signal(signal.SIGINT, interrupt)
client = reprise.connect(sys.argv[1])
job = client.job(int(sys.argv[2]))
client._transport.retry_for_s = float(sys.argv[3])  # The job had to be found first.
print("ready", flush=True)
for line in sys.stdin:
    print(told(job, line.strip()), flush=True)
