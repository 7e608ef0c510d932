"""Sends a value of every kind within a part and to another, and keeps each across checkpoints."""
# spec: parts: 2

def values():
    inner = [1]
    return [None, True, -5, 1.5, math.nan, "é" * 40, b"\xff", range(3), range(1, 9, 2), (1, ()), {"b": [], 1: 2}, set([3]), struct(b = 1, a = {}),
            ints([-1]), floats([0.5]), words(2), [inner, inner], {(1, 2): set([(3,)])},
            # since 2: 1 - 2j, matrix([[1, 2], [3, 4j]]),
    ]

def keeper(*kept):
    emit("kept", repr(kept))

def main(args):
    cycle = []
    cycle.append(cycle)
    kept = ["A long literal belongs to the program, so a checkpoint holds only its number there.", values(), cycle, cycle.append, len, math, send, lambda: cycle]
    spawn(keeper, *kept)
    for v in values():
        send(me(), v)
        send(pid(1 - part(), 0), v)
    for _ in range(2 * len(values())):
        kept.append(recv())
        emit("got", repr(kept[-1].value))
    sleep(0)
    keeper(kept)
    recv()
