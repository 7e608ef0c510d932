"""The one program of a Workload. Its arguments choose what a job does."""

def serve():
    total = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "call":
            total = mix(total ^ m.value)  # so that the order of calls matters
            reply(m.origin, total)

def relay(args):
    state = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "message":
            state = mix(state ^ m.value, args["work"])
            emit("state", state)
            if m.tag > 0:
                send(pid(part() if m.tag > 1 else (part() + 1) % parts(), 1), state, tag = m.tag - 1)

def main(args):
    if args["serves"]:
        return serve()
    helper = spawn(relay, args, domain = "quantum")
    for _ in range(args["windows"]):
        book(args["device"], args["seconds"], wait = False, movable = job() % 2 == 0)
    count = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return count
        if m.kind == "window":
            book(args["device"], args["seconds"], wait = False, movable = job() % 2 == 0)
        elif m.kind == "client" and m.value == "crash":
            fail("told to crash")
        elif m.kind in ("result", "client"):
            count += 1
            if args["linked"]:
                request("calibration", m.key)
            else:
                send(helper, m.key, tag = args["hops"])
        elif m.kind == "answer" and not m.error:
            send(helper, m.value, tag = args["hops"])
