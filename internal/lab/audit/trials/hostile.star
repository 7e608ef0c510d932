"""Programs that try to take a node down. The argument "try" names one."""

def forever():
    while True:
        recv()

def endless_loop():
    while True:
        pass

def endless_steps():
    while True:
        send(me(), 0)
        recv()

def recursion():
    recursion()

def message_storm():
    sink = spawn(lambda: sleep(1e6))
    while True:
        for _ in range(1000):
            send(sink, b"x" * 60)
        recv(timeout = 0)

def spawn_storm():
    spawn(spawn_storm)
    spawn(spawn_storm)
    forever()

def crossing_storm():
    while True:
        send(pid(1, 0), words(512))
        recv(timeout = 0)

def booking_storm():
    while True:
        book("nobody/nothing", 1, wait = False)
        recv(timeout = 0)

def telemetry_storm():
    while True:
        emit_each("storm", word.stream(100000))
        recv(timeout = 0)

def telemetry_step():
    while True:
        emit_each("storm", word.stream(100000))

def colliding_keys():
    # An int's hash is its mix, so these keys all want the same slot of a table of up to 1,024.
    return len({key: 0 for key in range(500000) if mix(key) & 1023 == 0})

def hoard():
    kept = []
    while True:
        kept.append(words(100000))

def huge_repeat():
    return "x" * (1 << 40)

def huge_join():
    return len("".join(["x" * 1000000] * 100000))

def huge_sort():
    return len(sorted(["x" * 1000000 + "a", "x" * 1000000 + "b"] * 500000))

def huge_shift():
    return 1 << 1000000000

def huge_print():
    x = "x"
    for _ in range(60):
        x = [x, x]
    print(x)

def deep_nesting():
    x = []
    for _ in range(1000000):
        x = [x]
    send(me(), x)

def deep_json():
    return json.decode("[" * 1000000)

def cyclic_value():
    x = []
    x.append(x)
    send(me(), x)

def huge_result():
    return b"x" * 8000000

def quantum(circuit):
    r = book("alpha/q1", 60)
    o = run(r, circuit)
    release(r)
    sleep(0)  # ends the step, whose failure would undo the release
    if not o.ok and o.error.startswith("device_error"):
        fail(o.error)
    return o.error

def on_device(circuit):
    spawn(quantum, circuit, domain = "quantum", watch = True)
    return recv(kind = "exit").value

def oversized_circuit():
    return on_device('include "stdgates.inc"; qubit[60] q; bit[60] c; h q; c = measure q;')

def exploding_circuit():
    gates = ["gate g%d a { g%d a; g%d a; }" % (i + 1, i, i) for i in range(60)]
    return on_device('include "stdgates.inc"; gate g0 a { h a; } %s qubit q; g60 q;' % " ".join(gates))

def large_result():
    return b"x" * (1 << 20)

def many_processes():
    for _ in range(500000):
        spawn(forever)
    sleep(0)
    return True

def large_string():
    half = "x" * 60000000
    return len("-".join([half, half]))

def large_array():
    return (word.stream(15000000) * 3).sum()

def large_census():
    kept = [[i] for i in range(1500000)]
    for _ in range(6000):  # garbage, until the live data is counted
        kept[0] = words(10000)
    return len(kept)

def main(args):
    if part():
        forever()
    return {str(f): f for f in [
        endless_loop, endless_steps, recursion, message_storm, spawn_storm, crossing_storm, booking_storm, telemetry_storm,
        hoard, huge_repeat, huge_join, huge_sort, huge_shift, huge_print, deep_nesting, deep_json, cyclic_value, huge_result,
        oversized_circuit, exploding_circuit, large_result, many_processes, telemetry_step, colliding_keys,
        large_string, large_array, large_census,
    ]}["<function %s>" % args["try"]]()
