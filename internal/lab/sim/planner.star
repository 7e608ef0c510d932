# The simulator's job whose windows reach past what is near: at a stated time, several together, to wait for, or from the queue.

def plan(args):
    device, kind = args["device"], args["kind"]
    if kind == "stated":
        book(device, 1, at = now() + 5 + job(), wait = False)
    while True:
        if kind == "together":
            windows = book([device, "quantum"], 0.1, avoid = args["avoid"])
        elif kind == "queued together":
            windows = book([device, "quantum"], 0.3, avoid = args["avoid"], queue = True)
        elif kind.startswith("queued"):
            # Every other job rests for long enough to lose its turn.
            windows = [book(device if kind == "queued" else "quantum", 2, at_least = 0.2, avoid = args["avoid"], queue = True, idle = 0.2 + job() % 2)]
        else:
            windows = [book(device, 0.5 if kind == "stated" else 2)]
        for window in windows:
            if window.ok and not run(window, "first").ok and kind == "patient":
                sleep(0.2)
                emit("returned", run(window, "again").ok)
        if recv(timeout = 0.4, kind = "finish") != None:
            return
        for window in windows:
            release(window)

def main(args):
    spawn(plan, args, domain = "quantum")
    while recv().kind != "finish":
        pass
    return "done"
