# The simulator's job whose windows reach past what is near: at a stated time, several together, or to wait for.

def plan(args):
    device, kind = args["device"], args["kind"]
    if kind == "stated":
        book(device, 1, at = now() + 5 + job(), wait = False)
    while True:
        if kind == "together":
            windows = book([device, "quantum"], 0.1, avoid = args["avoid"])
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
