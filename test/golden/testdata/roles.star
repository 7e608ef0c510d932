# The jobs of a golden journal, besides the examples. The argument "role" picks one.

AWKWARD = [
    0.0, -0.0, 5e-324, 2.2250738585072014e-308, 1e-300, 1e-9, 0.1, 0.5, 1.0, -1.0, 1.5707963267948966, 709.78, -745.2,
    1e15 + 0.5, 1e22, 1e300, -1.7976931348623157e308, math.inf, -math.inf, math.nan,
]
UNARY = "sin cos tan asin acos atan sinh cosh tanh exp expm1 log log1p log2 log10 sqrt fabs round degrees radians".split(" ")

def digest(values):
    """Folds floats into a few bytes that depend on every bit."""
    return mix(words(values.to_bytes())).sum()

def maths():
    """Does what differs between processors if it is left to them."""
    for _ in range(4):
        x = floats(AWKWARD + [random.gauss() * math.pow(10, random.randint(-3, 3)) for _ in range(500)])
        y = floats([random.uniform(-2, 2) for _ in x])
        for name in UNARY:
            emit(name, digest(getattr(math, name)(x)))
        for name in ["pow", "atan2", "hypot", "copysign", "log"]:
            emit(name, digest(getattr(math, name)(x, y[0])))
        emit("arrays", [digest(x * y + y), digest(x / y - x), digest(x % y), digest(x // y)])
        emit("scalars", digest(floats([a * b + 0.1 for a, b in zip(x, y)])))
        emit("sum", (y * y).sum())
        emit_each("not finite", [math.inf - math.inf, math.sqrt(-1), -math.nan, 0.0 * math.inf])
        emit("text", ["%e %f %g %r" % (v, v, v, v) for v in list(y)[:3]] + [json.encode(sorted(y, key = abs)[:3])])
        emit("ints", [int(1e18 * y[0]), math.floor(y[1] * 1e6), -7 // 2, -7 % 3, hash("Ωmega"), list({v: 0 for v in [3, 1.5, "é", (1, 2)]})])
        sleep(0.3)

def thrifty():
    """Runs out of fuel in mid-step, so the price of an instruction decides the epoch of each record."""
    total = 0
    for i in range(700):
        for j in range(400):
            total = (total * 31 + j) % 1000003
        if i % 20 == 0:
            emit("total", total)
    return total

def ring():
    """Passes a value through every part, until the job is told to finish."""
    if part() == 0:
        send(pid(1, 0), {"hops": 0})
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.value["hops"] < 40:
            sleep(0.03)
            send(pid((part() + 1) % parts(), 0), {"hops": m.value["hops"] + 1, "at": now()})

def service():
    """Answers linked jobs and clients."""
    served = 0
    while True:
        m = recv()
        served += 1
        reply(m.origin, [m.value, served, part()])

def caller():
    for key in range(1000):
        outcome = call("echo", random.word(), key = key)
        emit("answer", outcome.value or outcome.error)
        if not outcome.ok:
            return key
        sleep(0.1)

def fragile():
    emit("born", random.random())
    sleep(0.2)
    send(12345, "never sent")
    fail("broken")

def crasher():
    """Fails until its supervisor gives up."""
    send(99, "to nobody")
    spawn(fragile, supervisor = supervisor(restarts = 2), name = "fragile")
    recv()

def sample():
    while True:
        window = book("alpha/q1", 0.4)
        outcome = run(window, 'OPENQASM 2.0; include "qelib1.inc"; qreg q[1]; creg c[1]; h q; measure q -> c;', shots = 4, stream = True)
        emit("outcome", outcome.value or outcome.error)
        while recv(timeout = 0.1) != None:
            pass

def holder():
    """Always holds time on one device."""
    book("alpha/q1", 1.0, at = now() + 60)
    spawn(sample, domain = "quantum", name = "sample")
    idle()

def idle():
    at_exit(lambda: emit("goodbye", now()))
    while True:
        emit("heard", recv().kind)

def main(args):
    roles = dict(maths = maths, thrifty = thrifty, ring = ring, service = service, caller = caller, crasher = crasher, holder = holder, idle = idle)
    return roles[args["role"]]()
