"""Books and uses devices in every way that there is, at random."""

def pick(*choices):
    return choices[int(random.random() * len(choices))]

def booked():
    device, seconds = pick("quantum", "quantum", "p/0", "p/1", "q/0"), pick(0.05, 0.3, 1, 4)
    way = pick("plain", "plain", "stated", "least", "movable", "together", "unwaited", "spread", "avoid")
    if way == "stated":
        return [book(device, seconds, at = now() + pick(0.2, 1, 5))]
    if way == "least":
        return [book(device, seconds, at_least = seconds / 4)]
    if way == "movable":
        return [book(device, seconds, movable = pick(True, False))]
    if way == "together":
        return list(book([device, pick("quantum", "analog")], seconds, at = pick(None, None, now() + 4)))
    if way == "unwaited":
        return [book(device, seconds, wait = False)]
    if way == "spread":
        return [book(device, seconds, spread = True)]
    return [book(device, seconds, avoid = ["p/0"] if way == "avoid" else None)]

def wander():
    for _ in range(6):
        windows = booked()
        for _ in range(pick(1, 2, 5)):
            act = pick("run", "run", "run", "post", "post", "sleep", "recv", "refresh", "release")
            if act == "run":
                emit("outcome", repr(run(windows[0], "circuit")))
            elif act == "post":
                run(windows[-1], "circuit", wait = False)
            elif act == "sleep":
                sleep(pick(0.01, 0.5, 2))
            elif act == "recv":
                emit("heard", repr(recv(timeout = 0.5)))
            elif act == "refresh":
                emit("window", repr(refresh(windows[0])))
            elif windows[0].ok:
                release(windows[0])
        if random.random() < 0.03:
            fail("a bug")

def main(args):
    for _ in range(3):
        spawn(wander, domain = "quantum", watch = True, supervisor = pick(None, supervisor(restarts = 2)))
    return [recv(kind = "exit").ok for _ in range(3)]
