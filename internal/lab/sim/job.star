# The simulator's job. It takes every path through which a cell meets the rest
# of the system: bookings, results, commands, calls, parts, timers and crashes.

def service():
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "call":
            emit("served", len(m.value))
            reply(m.origin, m.value)

def analyst(args):
    seen = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind not in ("result", "client"):
            continue
        seen += 1
        if seen == args["crash_after"]:
            fail("crashing on purpose")
        emit("sum", words(m.value).sum() if type(m.value) == "bytes" else random.random())
        reply(m.origin, seen, tag = m.tag)
        if args["linked"] and m.kind == "client":
            request("calibration", m.value, key = m.key, tag = m.tag)
        if parts() > 1 and m.kind == "client":
            send(pid((part() + 1) % parts(), 1), m.value, tag = m.tag)

def operator(args):
    while True:
        window = book(args["command_device"], 0.12, movable = job() % 2 == 0)
        if window.ok:
            for step in range(3):
                emit("outcome", run(window, "step %d" % step).ok)
        if recv(timeout = 0.3, kind = "finish") != None:
            return

def main(args):
    if args.get("service"):
        return service()
    boss = supervisor(restarts = 1) if args["supervised"] else None
    analysts = [spawn(analyst, args, supervisor = boss) for _ in range(2)]
    listen(analysts)
    if args["commands"] and part() == 0:
        spawn(operator, args, domain = "quantum")

    def queue():
        spread = job() % 3 == 0
        book(args["device"], 0.08, to = None if spread else analysts, wait = False, movable = job() % 4 > 0, spread = spread)

    for _ in range(args["windows"]):
        queue()
    while True:
        m = recv()
        if m.kind == "finish":
            return "done"
        if m.kind == "window":
            if m.error != None:
                sleep(0.05)
            queue()
