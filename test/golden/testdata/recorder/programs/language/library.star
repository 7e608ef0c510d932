"""Every function and method of the library meets arguments of every kind."""
# spec: memory_mib: 32

def values():
    return [None, True, -5, 0, 1, 3, 70, -9223372036854775808, 1.5, -0.0, 1e308, math.nan, "", "a", "a b,é" * 20, "12", "{}%s", b"\xff", b"12345678",
            range(3), range(9, 1, -2), (1, ()), ("a", "b"), [], [3, 1, 2], ["b", "a"], [("k", 1)], [0.5, 2], {"b": [], 1: 2}, {}, set([3, 1]),
            struct(b = 1, a = {}), ints([-1, 4]), floats([0.25, 9]), words([1, -1]), len, values, math, [].append,
            # since 2: 1 - 2j, matrix([[1, 2], [3, 4j]]), matrix([[2, 1], [1, 3]]), [[0, 1], [-1, 0]],
    ]

FUNCTIONS = [abs, all, any, bool, bytes, chr, dict, dir, enumerate, fail, float, floats, getattr, hasattr, hash, int, ints, len, list, max, min,
             mix, ord, range, repr, reversed, round, set, sorted, str, struct, sum, tuple, type, words, zip]
FUNCTIONS += [getattr(module, name) for module in (json, math, random, word) for name in dir(module)]
# since 2: FUNCTIONS += [complex, matrix, pow] + [getattr(module, name) for module in (cmath, linalg, statistics) for name in dir(module)]
COUNT = len(values())

def choices(pairs, triples):
    pick = lambda n: [random.randint(0, COUNT - 1) for _ in range(n)]
    return [[]] + [[i] for i in range(COUNT)] + [pick(2) for _ in range(pairs)] + [[i, i] for i in (5, 8, 13, 24)] + [pick(3) for _ in range(triples)]

def cases():
    found = [(-1, f, args) for f in range(len(FUNCTIONS)) for args in choices(40, 8)]
    for receiver in (14, 17, 24, 28, 30, 32, 33, 34):
        found += [(receiver, name, args) for name in dir(values()[receiver]) for args in choices(30, 6)]
    return found

def case(c):
    receiver, f, chosen = c
    v = values()
    args = [v[i] for i in chosen]
    if receiver < 0:
        return FUNCTIONS[f](*args), args
    return getattr(v[receiver], f)(*args), v[receiver]
