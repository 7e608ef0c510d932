"""Does everything at random, for tests that compare runs and count outcomes."""

SHARED = {"long": "x" * 100, "list": [1, 2, 3]}

def roll(n):
    return int(random.random() * n)

def someone():
    return pid(roll(parts()), roll(8))

def payload(state):
    return [state[-3:], SHARED, "y" * roll(200), words(roll(9)), None, (1, 2.5), b"raw"][roll(7)]

def act(m, state, held, team):
    choice = roll(24)
    if choice < 5:
        send(someone(), payload(state), origin = m.origin if m and m.origin > 0 else 0)
    elif choice < 8 and m:
        reply(m.origin, [None, b"raw", {"n": len(state)}][roll(3)])
    elif choice == 8:
        emit_each("noise", [roll(100), random.random(), str(state[-1:])])
    elif choice == 9 and len(state) % 4 == 0:
        held.extend(book(["p/q", "quantum"], 0.05))
    elif choice == 9:
        held.append(book(["p/q", "quantum", "p/a"][roll(3)], 0.05, to = [me(), pid(part(), 1)], wait = roll(2), movable = len(held) % 2))
    elif choice < 13 and held:
        state.append(run(held[-1], "circuit", stream = roll(2), wait = roll(2)))
    elif choice == 13 and held:
        release(held.pop(roll(len(held))))
    elif choice == 14:
        state.append(call("service", payload(state), key = roll(5), timeout = 0.03))
    elif choice == 15:
        request("service", payload(state), key = roll(5))
    elif choice == 16:
        sleep(random.random() / 20)
    elif choice == 17:
        spawn(lambda: len(state), watch = True, supervisor = team)
    elif choice == 18:
        for _ in range(roll(300)):  # garbage for the census, and long enough to be throttled
            state[0] = "z" * 2000
    elif choice == 19 and roll(4) == 0:
        fail("bad luck")
    elif choice == 20 and roll(8) == 0:
        while True:
            state.append(bytes("m" * 200000))

def worker(team):
    state, held = [0], []
    at_exit(lambda: emit("left", len(state)))
    while True:
        m = recv(timeout = [None, 0.02, 0.1][roll(3)], kind = "client" if roll(20) == 0 else None)
        if m and m.kind == "finish":
            return
        if m and m.kind == "call" and roll(10):
            reply(m.origin, m.value)
        emit("mixed", mix(roll(3), 50 * roll(6)))
        state.append(m)
        if len(state) > 20:
            state.pop(1)
        for _ in range(roll(4)):
            act(m, state, held, team)

def relay():
    """Keeps none of its messages, so the VM reuses their memory, across cells too."""
    total = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "message" and m.tag == 1:
            total = word.add(total, m.value.sum())
        total = mix(total, 40 * roll(8))
        emit_each("relayed", word.stream(roll(4), total))
        send(me() if roll(2) else someone(), word.stream(roll(4), total), 1)

def main(args):
    top = supervisor(restarts = 4, within = 0.5)
    teams = [supervisor(restarts = 2, within = 0.2, parent = top, strategy = s) for s in ("one", "all")]
    listen([spawn(worker, teams[i % 2], supervisor = teams[i % 2], domain = ["compute", "quantum", "analog"][i % 3]) for i in range(6)])
    spawn(relay)
    while recv().kind != "finish":
        pass
    return args
