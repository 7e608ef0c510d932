# A busy job. The kinds of work differ in how long their fuel takes. It reports its rounds ten times a second.

def integers(x):
    for i in range(20000):
        x = (x * 48271 + i) % 2147483647
    return x

def tables(x):
    table = {}
    for i in range(3000):
        table[(x + i * 7) % 1009] = [i, x]
    return x + len(table)

def text(x):
    return len(json.encode([str(x + i) for i in range(2000)])) + x

def sorting(x):
    return sorted(list(word.stream(4000, x % 1000)))[7] % 1000003

def main(args):
    work = [integers, tables, text, sorting][args["kind"]]
    x, rounds, told = args["seed"], 0, now()
    while True:
        x, rounds = work(x), rounds + 1
        if now() - told > 0.1:
            told = now()
            emit("rounds", rounds)
        m = recv(timeout = 0)
        if m and m.kind == "client":
            reply(m.origin, rounds, tag = m.tag)
