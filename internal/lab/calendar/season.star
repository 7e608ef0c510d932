# A researcher's job. It needs some device time, books again for what a fault leaves undone, and may have a bug.

def work(args):
    left, seconds, at = args["work"], args["seconds"], args.get("at")
    for _ in range(20):
        booked = book(args["device"], seconds, at = at, **args.get("how", {}))
        windows = booked if type(booked) == "tuple" else [booked]
        window = windows[0]
        if window.error == "time_taken":
            at += seconds + 3600
        elif window.error in ("late", "window_missed"):
            at = None
        elif window.error in ("quota", "limit"):
            return window.error
        if not window.ok:
            continue
        if args["bug"] == "at once":
            fail("a typo")
        while recv(kind = "fault", timeout = 0):
            pass
        if not run(window, "begin").ok:
            [release(each) for each in windows[1:]]
            continue
        began = now()
        if "command" in args:
            run(window, args["command"], wait = False)
        fault = recv(kind = "fault", timeout = min(left, window.end - window.start))
        left -= now() - began
        if left < 0.01:
            return fail("a bug") if args["bug"] == "later" else "done"
        if not fault or len(windows) > 1:
            [release(each) for each in windows]
            at = None
        if not at:
            seconds = max(left, 1.0)
    return "gave up"

def main(args):
    spawn(work, args, domain = args["domain"], watch = True)
    return recv(kind = "exit").value
