"""The audit's job. Each part's main folds all that it takes into a chain, so that every
reply, telemetry record and result commits to the whole order of deliveries before it."""

PLAIN, FORWARD, CALL, CRASH = range(4)
CIRCUIT = 'OPENQASM 3.0; include "stdgates.inc"; qubit q; bit c; h q; c = measure q;'

def fragile():
    m = recv(kind = "client")
    send(pid(part(), 0), m.value, m.tag)  # must never arrive, as the step fails
    fail("asked to")

def idler():
    while True:
        recv()

def commander(device):
    while True:
        r = book(device, 0.1, movable = False)
        while r.ok and run(r, CIRCUIT, shots = 1).ok:
            sleep(0.03)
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
    if args["commands"]:
        spawn(commander, args["commands"], domain = "quantum")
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
        reply(m.origin, m.value if m.kind == "call" else words([count, chain]).to_bytes(), m.tag)
        if m.kind == "client" and m.tag % 4 == FORWARD:
            send(pid((part() + 1) % parts(), 0), m.value, m.tag)
        if m.kind == "client" and m.tag % 4 == CALL:
            request(args["service"], m.value, tag = m.tag)
