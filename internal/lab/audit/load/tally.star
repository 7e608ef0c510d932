"""The audit's job. Each part's main folds all that it takes into a chain, so that every
reply, command, telemetry record and result commits to the whole order of deliveries before it."""

PLAIN, FORWARD, CALL, CRASH = range(4)
NEWS = -1  # the tag of what main tells the commander
CIRCUIT = 'OPENQASM 3.0; include "stdgates.inc"; qubit q; bit c; h q; c = measure q;'

def fragile():
    m = recv(kind = "client")
    send(pid(part(), 0), m.value, m.tag)  # must never arrive, as the step fails
    fail("asked to")

def idler():
    while True:
        recv()

def newest(state, timeout):
    while True:
        m = recv(kind = "message", timeout = timeout)
        if not m:
            return state
        state, timeout = m.value, 0

def brought_forward(device, state):
    """Returns a window in which a command was waiting when the one ahead of it was given back."""
    ahead = book(device, 0.4, movable = False)
    r = book(device, 0.1, movable = True)
    if r.ok:
        run(r, CIRCUIT + " // " + state, shots = 1, wait = False)
    if ahead.ok:
        release(ahead)
    return r

def commander(device, movable):
    state = ""
    while True:
        r = brought_forward(device, state) if movable else book(device, 0.1, movable = False)
        while r.ok and run(r, CIRCUIT + " // " + state, shots = 1).ok:
            state = newest(state, 0.03)
        while recv(kind = "result", timeout = 0):
            pass
        if r.error == "job_ended":
            return
        sleep(0.1)

def talker(per_second):
    began, done = now(), 0
    while True:
        sleep(0.01)
        n = min(int((now() - began) * per_second) - done, 100000)
        if n > 0:
            emit_each("bulk", word.stream(n, done))
            done += n

def book_next(args):
    book(args["device"], args["seconds"], wait = False, movable = args["movable"], spread = args["spread"])

def main(args):
    listen([me(), spawn(fragile, supervisor = supervisor(restarts = 1))])
    for _ in range(args["idlers"]):
        spawn(idler)
    if args["bulk"]:
        spawn(talker, args["bulk"])
    aide = spawn(commander, args["commands"], args["movable"], domain = "quantum") if args["commands"] else None
    for _ in range(args["windows"]):
        book_next(args)

    count, chain = 0, SALT  # the load defines it below, so that jobs have different programs
    while True:
        m = recv()
        if m.kind == "finish":
            return "%d %s" % (count, word.hex(chain))
        if m.kind == "window":
            book_next(args)
        if m.kind not in ("client", "result", "message", "call", "answer") or m.error:
            continue
        count, chain = count + 1, mix(chain ^ words(m.value).sum())
        emit_each("link", words([m.tag, count, chain]))
        micros = int(now() * 1e6)
        reply(m.origin, m.value if m.kind == "call" else words([count, chain, micros]).to_bytes(), m.tag)
        if aide != None:
            send(aide, "%d %s %d" % (count, word.hex(chain), micros), NEWS)
        if m.kind == "client" and m.tag % 4 == FORWARD:
            send(pid((part() + 1) % parts(), 0), m.value, m.tag)
        if m.kind == "client" and m.tag % 4 == CALL:
            request(args["service"], m.value, tag = m.tag)
