"""Programs that are both Starlark and Python. Each is called with its size, and returns an int."""

def arithmetic(n):
    total, x = 0, 0.5
    for i in range(n):
        total = (total + i * i) % 999983
        x = 3.7 * x * (1 - x)
    return total + int(x * 1000)

def calls(n):
    return n if n < 2 else calls(n - 1) + calls(n - 2)

def shot_counts(n):
    counts, x = {}, 1
    for _ in range(n):
        x = x * 48271 % 2147483647
        bits = "{:010b}".format(x % 1024)
        counts[bits] = counts.get(bits, 0) + 1
    parity = 0
    for bits, times in counts.items():
        parity += times if bits.count("1") % 2 else -times
    return parity

def circuit_text(n):
    total = 0
    for layer in range(n // 100):
        lines = ["OPENQASM 3.0;"]
        for q in range(50):
            lines.append("rz(%.6f) q[%d];" % (layer * 0.001 + q, q))
            lines.append("cx q[%d], q[%d];" % (q, (q + 1) % 50))
        total += len("\n".join(lines))
    return total

def records(n):
    total = 0
    for i in range(n):
        row = {"id": i, "kind": "even" if i % 2 == 0 else "odd", "value": i * 3}
        if row["kind"] == "even" and "value" in row:
            row["value"] += 1
        total += row["value"] - row["id"]
    return total

def grouping(n):
    groups = {}
    for i in range(n):
        groups.setdefault((i % 37, i % 11), []).append(i)
    return len(groups) + max([len(members) for members in groups.values()])

def int_keys(n):
    table = {}
    for i in range(n):
        table[i * 7 % 50021] = table.get(i % 50021, 0) + 1
    return sum(table.values())

def parsing(n):
    text, total = "\n".join([" q%d, Alpha ,%d" % (i, i * i) for i in range(1000)]), 0
    for _ in range(n // 1000):
        for line in text.splitlines():
            name, provider, value = line.split(",")
            if provider.strip().lower() == "alpha" and name.strip().startswith("q"):
                total += int(value) + len(name.replace("q", "qubit"))
    return total

def slicing(n):
    text, seen = "".join(["ACGT"[i * i // 7 % 4] for i in range(1000)]), set()
    total = 0
    for _ in range(n // 1000):
        for i in range(len(text) - 6):
            piece = text[i:i + 6]
            if piece not in seen:
                seen.add(piece)
            total += 1 if text[i] == piece[-1] else 0
    return total + len(seen)

def ranking(n):
    total = 0
    for r in range(n // 10000):
        scores = {"job" + str(i * 7919 % 10007): (i * 31 + r) % 997 / 8 for i in range(10000)}
        total += len(sorted(scores)[r]) + int(sorted(scores.items(), key = lambda item: item[1])[5000][1])
    return total

SIZES = {
    "arithmetic": 2000000, "calls": 29, "shot_counts": 500000, "circuit_text": 500000, "records": 1000000,
    "grouping": 1000000, "int_keys": 1000000, "parsing": 400000, "slicing": 1000000, "ranking": 300000,
}
