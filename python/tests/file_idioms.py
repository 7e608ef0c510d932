"""Composes scripts at random, from the ways in which researchers' programs change files."""

import random
import textwrap

# The script kills itself before the KILL_AT-th thing that its first process does to a file, a socket or a program.
HEAD = """\
import ctypes, gzip, hashlib, itertools, json, logging, mmap, multiprocessing, os, pathlib, re, shutil
import sqlite3, subprocess, sys, tempfile, time
from concurrent import futures
import reprise
def count(event, _, seen=itertools.count(1), pid=os.getpid(), at=int(os.getenv("KILL_AT", 0))):
    if event.startswith(("open", "os.", "shutil", "sqlite3", "subprocess", "mmap")) and os.getpid() == pid:
        next(seen) != at or os.killpg(0, 9)
sys.addaudithook(count)
P, found = pathlib.Path, {}
def add(name, text):
    with open(name, "a") as file: return print(text, file=file)
def bump(name):
    value = json.loads(P(name).read_text()) + 1
    P(name).write_text(json.dumps(value))
    return value
def swap(name, folder="."):
    value = int(P(name).read_text()) + 1
    with open(draft := f"{folder}/draft-{name}", "w") as file: file.write(str(value))
    os.replace(draft, name)
    return value
def through_temporary(name, text):
    with tempfile.NamedTemporaryFile("w", dir=".", delete=False) as file: file.write(text)
    os.replace(file.name, name)
def insert(db, n):
    with db: db.execute("insert into t values (?)", [n])
    return db.execute("select count(*), sum(n) from t").fetchone()
def insert_once(n):
    db = sqlite3.connect("closed.db")
    try: return insert(db, n)
    finally: db.close()
def poke(n):
    with open("counts.bin", "r+b") as file, mmap.mmap(file.fileno(), 0) as counts:
        counts[n] += 1
        return counts[n]
def compiled(name, text):
    os.write(made := ctypes.CDLL(None).creat(name.encode(), 0o644), text.encode()), os.close(made)
def scratch(n):
    os.makedirs("scratch/deep", exist_ok=True), P("scratch/deep/a").write_text(str(n))
    return os.listdir("scratch"), shutil.rmtree("scratch")
def pack(n):
    with gzip.open("packed.gz", "at") as file: file.write(str(n))
def sh(line): return subprocess.check_output(line, shell=True, text=True)
def by_time(folder): return sorted(os.listdir(folder), key=lambda name: os.path.getmtime(f"{folder}/{name}"))
def stamp(name, make):
    os.makedirs("stamps", exist_ok=True), time.sleep(0.02), os.path.exists(f"stamps/{name}") or make(P("stamps", name))
    return by_time("stamps")
def borrow(name):
    os.rename(name, f"{name}.busy"), print("busy")
    return P(f"{name}.busy/gain").read_text(), os.rename(f"{name}.busy", name)
def meaning(path):
    if path.is_symlink(): return os.readlink(path)
    if path.is_dir(): return "folder"
    if path.suffix == ".db":
        db = sqlite3.connect(path)
        try: return [*db.execute("pragma integrity_check"), *db.execute("select n from t")].__repr__()
        finally: db.close()
    text = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    lines = re.sub(rb"<[^>]*>", b"", text).splitlines(True)
    text = b"".join(sorted(lines) if "unordered" in path.name else lines)
    return f"{os.access(path, os.X_OK)} {text[:60]} {hashlib.sha256(text).hexdigest()[:9]}"
def files(folder):
    names = (str(each.relative_to(folder)) for each in sorted(P(folder).rglob("*")))
    return {name: meaning(P(folder, name)) for name in names if not re.match("mine|reprise-job|.*__pycache__", name)}
"""
TAIL = "reprise.set_result([found, files('.')]), print('end')\n"
MONTHS = ["jan", "feb", "mar", "apr", "may"]
FILES = {
    "rows.csv": "n\n0\n",
    "counter.json": "10",
    "swapped": "20",
    "sorted.txt": "a\n",
    "counts.bin": "\1" * 8,
    "mapped.bin": "\1" * 8,
    "array.bin": "\1" * 8,
    "run.log": "yesterday\n",
    ".hidden/count": "0",
    "solver.sh": 'echo $(($1 * $1)) > "energy-$1.out"; echo $1 >> solver.log\n',
    **{f"{folder}/{name}/gain": name for folder in ("calibrations", "samples") for name in MONTHS},
    "mine-notes": "Monday",
    "mine-raw/day": "1",
    **{f"inbox/{part}-{n}": str(n) for part in range(5) for n in range(5)},
}
DATABASES = ["closed.db", "open.db", "wal.db"]

# A script that uses one of these names opens it first, and closes it last.
HELD = {
    "logging": 'logging.basicConfig(filename="run.log", format="<%(asctime)s> %(message)s")',
    "log": 'log = open("log.txt", "a")',
    "table": 'table = open("table.csv", "w")',
    "db": 'db = sqlite3.connect("open.db")',
    "wal": 'wal = sqlite3.connect("wal.db"); wal.execute("pragma journal_mode = wal")',
    "mapped": 'mapped = mmap.mmap(os.open("mapped.bin", os.O_RDWR), 0)',
    "array": 'import numpy; array = numpy.memmap("array.bin")',
}
CLOSES = {"log", "table", "db", "wal", "mapped"}

# Each is an expression of n. Those of the first kind may run side by side.
APART = [
    "P(f'out-PART-{n}').write_text(str(n))",
    "add('unordered.csv', f'PART,{n},<{time.time()}>')",
    "os.rename(f'inbox/PART-{n}', f'done-PART-{n}') if os.path.exists(f'inbox/PART-{n}') else 'moved'",
    "os.remove(f'inbox/PART-{n}') if os.path.exists(f'inbox/PART-{n}') else 'removed'",
    "sh(f'echo {n} > part-PART-{n}; mv part-PART-{n} whole-PART-{n}')",
    "compiled(f'c-PART-{n}', str(n))",
    "through_temporary(f'safe-PART-{n}', str(n))",
    "os.makedirs(f'runs/PART/{n}', exist_ok=True) or P(f'runs/PART/{n}/a').write_text(f'<{time.time()}>') > 0",
    "n * n",
]
IN_TURN = [
    *APART,
    "add('rows.csv', f'PART,{n}')",
    "add('rows.csv', f'<{time.time()}>') or len(open('rows.csv').readlines())",
    "add('new.csv', n) or open('new.csv').read()",
    "os.path.exists('headed.csv') or add('headed.csv', 'n'), add('headed.csv', n)",
    "bump('counter.json')",
    "bump('.hidden/count')",
    "bump(os.path.dirname(__file__) + '/counter.json')",
    "swap('swapped')",
    "add('growing', n) or (n % 2 and os.replace('growing', f'grown-PART-{n}'))",
    "os.makedirs('batch', exist_ok=True), add('batch/a', n), n == 2 and os.rename('batch', f'batch-PART-AT')",
    "insert_once(n)",
    "insert(db, n)",
    "insert(wal, n)",
    "poke(n)",
    "mapped.__setitem__(n, mapped[n] + 1)",
    "array.__setitem__(n, array[n] + 1)",
    "logging.warning('PART %d', n)",
    "log.write(f'PART {n}\\n')",
    "print('PART', n, file=table)",
    "sh(f'sh solver.sh {n}')",
    "sh(f'echo {n} >> shell.log; wc -l < shell.log')",
    "sh('sort -r -o sorted.txt sorted.txt; echo PART >> sorted.txt; cat sorted.txt')",
    "scratch(n)",
    "pack(n)",
    "P('large').write_text(f'PART{n}' * 700_000) + len(open('large').read(n))",
    "os.path.lexists('latest') and os.remove('latest'), os.symlink(f'out-PART-{n}', 'latest')",
    "P('tool').write_text(str(n)), os.chmod('tool', 0o755 if n % 2 else 0o644)",
    "shutil.copy('counter.json', f'backup-{n}')",
    "os.path.exists(f'once-{n}') or P(f'once-{n}').write_text('PART')",
    "by_time('calibrations')",
    "stamp(f'{9 - n}-PART', P.touch if n % 2 else P.mkdir)",
    "borrow('samples/feb')",
    "sh('mv samples/mar samples/mar.busy; cat samples/mar.busy/gain; mv samples/mar.busy samples/mar')",
    "sh('chmod -R u+r . 2>/dev/null || true')",
]
WAYS = [
    ("result = [work(n) for n in items]", IN_TURN),
    *[("result = [reprise.step(work)(n) for n in items]", IN_TURN)] * 4,
    ("result = [(reprise.step(work) if n % 2 else work)(n) for n in items]", IN_TURN),
    ("result = reprise.step(lambda: [reprise.step(work)(n) for n in items])()", IN_TURN),
    ("result = [reprise.step(lambda n, it: (next(it), work(n)))(n, (k for k in [n])) for n in items]", IN_TURN),
    ("result = reprise.map(work, items, shares=2)", IN_TURN),
    ("with futures.ThreadPoolExecutor(3) as pool: result = list(pool.map(reprise.step(work), items))", APART),
    ("with multiprocessing.Pool(2) as pool: result = pool.map(work, items)", APART),
    (
        """\
        def task(n): return reprise.step(work)(n)
        with multiprocessing.Pool(2) as pool: result = pool.map(task, items)""",
        APART,
    ),
    (
        """\
        @reprise.step
        def pooled():
            with multiprocessing.Pool(2) as pool: return pool.map(work, items)
        result = pooled()""",
        APART,
    ),
    # What a step draws by chance goes into a file and into the record, and the two must stay the same.
    (
        """\
        @reprise.step
        def draw(n):
            add("drawn", token := f"<{os.urandom(4).hex()}>"), P("token").write_text(token)
            return token
        result = []
        for n in items:
            reprise.emit("token", token := draw(n))
            result.append([work(n), token == P("token").read_text() == open("drawn").read().split()[-1]])""",
        IN_TURN,
    ),
]


def compose(chance: random.Random) -> str:
    body = ""
    for part in range(chance.randint(2, 5)):
        way, pieces = chance.choice(WAYS)
        chosen = (each.replace("PART", str(part)) for each in chance.sample(pieces, chance.randint(1, 4)))
        work = ", ".join(f"({each.replace('-AT', f'-{n}')})" for n, each in enumerate(chosen))
        body += f"def work(n): return print('at', {part}, n) or [{work}]\nitems = range({chance.randint(3, 5)})\n"
        body += f"{textwrap.dedent(way)}\nfound[{str(part)!r}] = repr(result)\nreprise.emit('part', {part})\n"
    held = [name for name in HELD if any(each in body for each in (f"({name}.", f"({name},", f"={name})"))]
    closes = "".join(f"{name}.close()\n" for name in held if name in CLOSES)
    return HEAD + "".join(HELD[name] + "\n" for name in held) + body + closes + TAIL
