"""Meets each limit of the language, and each size at which a price changes, from both sides."""

def nested(n):
    x = ()
    for _ in range(n):
        x = (x,)
    return x

def deep(n):
    return deep(n - 1) if n else fail("x" * 5000)

def wide(n):
    return struct(**{"field%d" % i: i for i in range(n)})

def churn(n):
    d = {i: i for i in range(n)}
    for i in range(0, n, 2):
        d[i] += d.pop(i + 1, 0)
    return d.popitem(), len(d), n in d

def mixed(n):
    a = list(range(n))
    random.shuffle(a)
    return sorted(a, reverse = True)[0], (a * 2 + a)[::9][-1], a[::200][0]

def long_search(n):
    text = "ab" * 500
    sub = text[:n]
    return text.find(sub), text.rfind(sub), text.count(sub), text.replace(sub, "-")[:9], text.strip(sub), text.startswith(sub), sub in text

CASES = [
    (lambda n: hash(nested(n)), [199, 200, 201]), (deep, [15, 30, 31, 32, 33, 997, 998]), (lambda n: (wide(n).field3, wide(n) == wide(n)), [15, 16, 17, 31, 32, 33]),
    (churn, [7, 8, 9, 10, 4096, 4097, 16384, 16385, 65536, 65537]), (mixed, [16384, 16385, 40000]), (lambda n: (words(n) + 1).sum(), [4096, 4097, 8192, 8193]),
    (lambda n: [w.sum() for w in [words(n)]], [4096, 4097]), (lambda n: send(99, floats(n)), [8192, 8193]), (lambda n: mix(3, n), [32768, 32769, 70000]),
    (lambda n: [x + "" for x in ["s" * n] * 3], [64, 65]), (lambda n: {}["k" * n], [250, 260]), (lambda n: float("0" * n), [24, 25, 1000, 1001]),
    (lambda n: (round(0.1, n), "%.*f".replace("*", str(n)) % 0.1), [999, 1000]), (lambda n: struct(**{"f" * n: 1}), [255, 256]),
    (lambda n: getattr(struct(**{"f" * n: 1}), "f" * n), [15, 16, 17, 100]), (lambda n: (lambda a = 1, **k: len(k))(**{"k" * n: 1}), [15, 16, 17, 100]),
    (lambda n: [[i] for i in range(n)] == [[i] for i in range(n)], [120000]), (long_search, [1, 2, 63, 64, 65, 200]),
    (lambda n: ("%e %.30f" % (math.pow(10, n), math.pow(10, n)), math.fmod(math.pow(10, n), 3)), [-305, -40, 0, 40, 305]),
    (lambda n: ["k" * n == "k" * n, "k" * n < "k" * n, {"k" * n: 1}["k" * n]], [9, 40, 64, 65, 500]),
    (lambda n: (list(range(99))[::n], (b"ab" * 99)[::n]), [-17, -10, -9, -8, -7, 7, 8, 9]), (lambda n: ("%" + "1" * n) % 1, [16, 17]),
    (lambda n: {(0,) * n: 1}[(0,) * n], [8, 9]), (lambda n: sorted(["the same beginning %d" % (i % 97) for i in range(n)])[-1], [32, 33, 5000]),
]

def cases():
    return [(i, n) for i, (_, sizes) in enumerate(CASES) for n in sizes]

def case(c):
    return CASES[c[0]][0](c[1])
