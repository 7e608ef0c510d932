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

def matrices(n):
    a = [[(i * j % 7) / 4 for j in range(40)] for i in range(40)]
    total = 0.0
    for _ in range(n // 64000):
        columns = list(zip(*a))
        product = [[sum([x * y for x, y in zip(row, column)]) for column in columns] for row in a]
        total += product[3][5]
    return int(total)

def search(n):
    total = 0
    for r in range(n // 10000):
        distance, queue, head = {(0, 0): 0}, [(0, 0)], 0
        while head < len(queue):
            x, y = queue[head]
            head += 1
            for dx, dy in [(0, 1), (1, 0), (0, -1), (-1, 0)]:
                place = (x + dx, y + dy)
                if 0 <= place[0] and place[0] < 100 and 0 <= place[1] and place[1] < 100 and place not in distance:
                    distance[place] = distance[(x, y)] + 1
                    queue.append(place)
        total += distance[(99, r % 100)]
    return total

def clamp(x, low, high):
    return max(low, min(x, high))

def descent(n):
    point, total = [0.5, -1.5, 2.5, 0.25], 0.0
    for step in range(n // 4):
        slopes = [2 * (x - i) + abs(x) / 8 for i, x in enumerate(point)]
        point = [clamp(x - slope / 16, -4.0, 4.0) for x, slope in zip(point, slopes)]
        total += point[-1] + float(step % 3)
    return int(total)

def expectation(n):
    counts, total = {"{:06b}".format(i): i * 37 % 101 for i in range(64)}, 0
    for _ in range(n // 64):
        for bits, times in counts.items():
            total += times if bits[0] == bits[-1] else -times
    return total

def edit_distance(n):
    a, b, total = "ACGGTCATTAGC" * 10, "CAGTTACGGATC" * 10, 0
    for _ in range(n // 14400):
        row = list(range(len(b) + 1))
        for i in range(len(a)):
            last, row = row, [i + 1]
            for j in range(len(b)):
                row.append(min(last[j + 1] + 1, row[-1] + 1, last[j] + (0 if a[i] == b[j] else 1)))
        total += row[-1]
    return total

def tree(depth):
    return (tree(depth - 1), tree(depth - 1)) if depth else (None, None)

def size_of(node):
    left, right = node
    return 1 + size_of(left) + size_of(right) if left else 1

def trees(n):
    return sum([size_of(tree(12)) for _ in range(n // 8191)])

def scaled(x, by = 2, offset = 0):
    return x * by + offset

def keywords(n):
    total = 0
    for i in range(n):
        total += scaled(i) - scaled(i, offset = 3) + scaled(i, by = 1)
    return total

def stack(n):
    pending, total = [], 0
    for i in range(n):
        pending.append([i, i % 5])
        if i % 3 == 2:
            total += pending.pop()[1] + len(pending[-2:])
        if len(pending) > 1000:
            pending = []
    return total

SIZES = {
    "arithmetic": 2000000, "calls": 29, "shot_counts": 500000, "circuit_text": 500000, "records": 1000000,
    "grouping": 1000000, "int_keys": 1000000, "parsing": 400000, "slicing": 1000000, "ranking": 300000,
    "matrices": 2000000, "search": 200000, "descent": 400000, "expectation": 2000000, "edit_distance": 1000000,
    "trees": 1000000, "keywords": 600000, "stack": 1000000,
}
