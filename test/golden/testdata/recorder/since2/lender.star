"""Measures four times, and then books two devices together. With `pause`, it answers messages for ever after that many."""

def measure(pause):
    window, counts = book("beta/q0", 5), []
    for i in range(4):
        if i == pause:
            return None
        counts.append(run(window, "qubit q; bit c; h q; c = measure q;", shots = 8 + i).value)
    release(window)
    return [counts, [w.ok for w in book(["quantum", "analog"], 0.1)]]

def main(args):
    spawn(measure, args.get("pause"), domain = "quantum", watch = True)
    result = recv(kind = "exit").value
    while not result:
        reply(recv(kind = "client").origin, None)
    return result
