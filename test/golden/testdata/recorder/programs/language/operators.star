"""Every operator meets operands of every kind, as a value and as a condition."""
# spec: memory_mib: 8

def values():
    return [0, 1, -3, 64, -9223372036854775808, 9223372036854775807, 9007199254740993, 0.0, -2.5, 9007199254740992.0, math.inf, math.nan, None, True,
            "", "ab", "%s" + "a" * 70, b"a", [], [1, 2, 3], (1, 2.0), {1: 2}, set([1, 0]), range(1, 9, 2), words([1, -1, 3]), ints([4, 5, -6]),
            floats([0.5, 1.5, 0]), struct(f = 1), len,
            # since 2: 1 - 2j, matrix([[1, 2], [3, 4j]]), matrix([[1, 2, 3]]),
    ]

def store(a, b):
    a[b] = 7
    return a

def store_value(a, b):
    a[1] = b
    return a

def in_place(a, b, which):
    c = a
    if which == 0:
        c += b
    elif which == 1:
        c |= b
    else:
        c[0] -= b
    return a, c

def unpack(a, b):
    x, y = a
    return x, y

BINARY = [
    lambda a, b: a + b, lambda a, b: a - b, lambda a, b: a * b, lambda a, b: a / b, lambda a, b: a // b, lambda a, b: a % b,
    lambda a, b: a & b, lambda a, b: a | b, lambda a, b: a ^ b, lambda a, b: a << b, lambda a, b: a >> b, lambda a, b: (a in b, a not in b),
    lambda a, b: (a == b, a != b, 1 if a == b else 0, 1 if a != b else 0), lambda a, b: (a < b, a <= b, a > b, a >= b),
    lambda a, b: [1 if a < b else 0, 1 if a <= b else 0, 1 if not a > b else 0, 1 if a >= b else 0],
    lambda a, b: a[b], lambda a, b: (a[b:], a[:b], a[::b]), store, store_value,
    lambda a, b: in_place(a, b, 0), lambda a, b: in_place(a, b, 1), lambda a, b: in_place(a, b, 2),
    # since 2: lambda a, b: a ** b, lambda a, b: a @ b,
]
UNARY = [
    lambda a, b: -a, lambda a, b: +a, lambda a, b: ~a, lambda a, b: (not a, 1 if a else 0), lambda a, b: [e for e in a], lambda a, b: a.f, lambda a, b: a.sum(),
    lambda a, b: a(), lambda a, b: {a: 1}, lambda a, b: len(a), lambda a, b: mix(a), lambda a, b: dict(**a), lambda a, b: tuple(*a), unpack,
    lambda a, b: a + 1, lambda a, b: a - 1, lambda a, b: a * 3, lambda a, b: a // 4, lambda a, b: a // 3, lambda a, b: a % 8, lambda a, b: a % 7, lambda a, b: a / 2,
    lambda a, b: a & 6, lambda a, b: (a | 1, a ^ 1), lambda a, b: a << 3, lambda a, b: a >> 1, lambda a, b: a[0], lambda a, b: a[-1],
    lambda a, b: [1 if a == 1 else 0, 1 if a != 1 else 0, 1 if a == "ab" else 0, 1 if a != None else 0, 1 if a < 1 else 0, 1 if a >= 1 else 0],
    lambda a, b: word.add(a, 1), lambda a, b: word.mul(a, a), lambda a, b: word.mod(a, 5), lambda a, b: word.shr(a, 3), lambda a, b: a.add_at(1, 2),
]
OPERATORS = BINARY + UNARY

def cases():
    every = range(len(values()))
    return [(f, a, b) for f in range(len(BINARY)) for a in every for b in every] + [(len(BINARY) + f, a, 0) for f in range(len(UNARY)) for a in every]

def case(c):
    return OPERATORS[c[0]](values()[c[1]], values()[c[2]])
