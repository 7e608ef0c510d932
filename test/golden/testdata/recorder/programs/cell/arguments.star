"""Every call of the cell meets arguments of every kind, in each place."""
# spec: parts: 2 memory_mib: 16

def values():
    return [None, True, -257, 0, 1, 1 << 32, 0.5, -1.0, 1e9, 1000000001, math.nan, "", "quantum", "compute", "p/q", "self", "all", "x" * 255, "x" * 256, "é"[:1], b"raw",
            [], [0], ["p/q"] * 256, ["p/q"] * 257, [1 << 32], {"a": 1}, struct(id = 1, part = 0), struct(id = 1, part = 1), floats([1.5]), words(2), idle, len]

def idle(*args):
    pass

CALLS = [
    lambda v: pid(v, 0), lambda v: pid(0, v), lambda v: emit(v, 1), lambda v: emit("v", v), lambda v: emit_each("v", v), lambda v: print(v, 1, sep = v),
    lambda v: print(v, end = 1), lambda v: spawn(v), lambda v: spawn(idle, v, watch = v), lambda v: spawn(idle, domain = v), lambda v: spawn(idle, name = v),
    lambda v: spawn(idle, supervisor = v), lambda v: spawn(idle, colour = v), lambda v: supervisor(v), lambda v: supervisor(within = v),
    lambda v: supervisor(strategy = v), lambda v: supervisor(parent = v), lambda v: at_exit(v), lambda v: send(v, 1), lambda v: send(99, v),
    lambda v: send(pid(1, 99), v), lambda v: send(99, 1, tag = v, key = v, origin = v), lambda v: recv(timeout = 0, kind = v or "exit"), lambda v: listen(v),
    lambda v: reply(v, 1), lambda v: reply(5, v, tag = 3), lambda v: request(v, 1), lambda v: request("self", v, key = 1),
    lambda v: book(v, 1, wait = False), lambda v: book("p/q", v, wait = False), lambda v: book("p/q", 1, at = v, wait = False),
    lambda v: book("p/q", 1, at = v, movable = True, wait = False), lambda v: book("analog", 1, avoid = v, wait = False),
    lambda v: book("p/q", 1, to = v, wait = False), lambda v: book("p/q", 1, to = v, spread = True, wait = False),
    lambda v: book("p/q", 1, at_least = v, wait = False), lambda v: release(v), lambda v: run(v, "c", wait = False),
    lambda v: run(struct(id = 1, part = 0), v, wait = False), lambda v: run(struct(id = 2, part = 0), "c", shots = v, wait = False),
    lambda v: run(struct(id = 3, part = 0), {}, inputs = v, stream = v, wait = False), lambda v: (me(), job(), part(), parts(), now()),
]

def cases():
    return [(f, v) for f in range(len(CALLS)) for v in range(len(values()))] if part() == 0 else []

def case(c):
    return CALLS[c[0]](values()[c[1]]) if type(c) == "tuple" else c
