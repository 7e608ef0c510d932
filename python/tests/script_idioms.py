"""Composes scripts at random, from pieces of work and the ways in which researchers run them."""

import random
import textwrap
from dataclasses import dataclass

HEAD = """\
import asyncio, copy, dataclasses, functools, json, multiprocessing, os, pathlib, random, subprocess, threading, time
from concurrent import futures
import numpy as np
import reprise
import logging, settings
logging.basicConfig(filename="run.log")
WORKERS, START, found = int(os.getenv("WORKERS", "2")), time.time(), {{}}
rng, own, sequence = np.random.default_rng({seed}), random.Random({seed}), np.random.SeedSequence({seed})
if {seed}: random.seed({seed}), np.random.seed({seed}), settings.rng.seed({seed})
@dataclasses.dataclass
class Model:
    rng: object
    calls: int = 0
    def sample(self): return self.rng.normal()
model, history, memo, best, base = Model(np.random.default_rng({seed})), [], {{}}, [0], np.random.PCG64(7)
@functools.cache
def weights(): return {{"w": 0}}
@functools.lru_cache(2)
def table(n): return [n, n * n]
def remember(value):
    global best
    best = [value] if value > best[0] else best
    return best[0]
def append(name, text):
    with open(name, "a") as file: return file.write(text)
def append_json(name, value):
    values = [*json.load(open(name)), value]
    pathlib.Path(name).write_text(json.dumps(values))
    return values
def refuse(n):
    if n == 1: raise ValueError(n) from KeyError(n)
def attempt(work, n):
    try: return work(n)
    except ValueError as error: return repr((error, error.__cause__))
inner = reprise.step(lambda n: n + np.random.default_rng(n).random())
session = reprise.connect().session("dial/dial")
def measure(x): return session.run({{"step": x}}, shots=1).value["phases"][0]
pathlib.Path("rows.csv").write_text("n\\n")
os.makedirs("out", exist_ok=True), pathlib.Path("out/all.json").write_text("[]")
log = open("log.txt", "w")
def note(name, value):
    found[name] = text = repr(value)
    print("note", name, text)
"""
TAIL = """
log.close(), reprise.save("log.txt"), reprise.save("rows.csv"), reprise.save("run.log")
note("end", (random.random(), np.random.random(), rng.random(), own.random(), model.calls, history, memo, best))
note("weights", weights())
note("files", [each.read_text() for each in sorted(pathlib.Path("out").iterdir())])
reprise.set_result(found), session.close()
"""
FILES = {"settings.py": "import random\nrng, scale = random.Random(), 2\n", "data/a.txt": "1", "data/b.txt": "22"}

# Each is an expression of n. A piece of work may draw from a shared generator, or from one of its own without a seed,
# change what the script shares, or use the client.
WORK = {
    "pure": [
        "float(np.linalg.eigvalsh(np.diag([n, 2.0]))[0])",
        "np.random.default_rng(n).random()",
        "np.random.Generator(base.jumped(n)).random()",
        "[(each.name, each.read_text()) for each in sorted(pathlib.Path('data').iterdir())]",
        "table(n % 3)[1] * settings.scale",
        "pathlib.Path(f'out/{PART}-{n}').write_text(str(n))",
        "subprocess.run(f'echo {n} > out/{PART}+{n}', shell=True).returncode",
        "print('working on', PART, n)",
        "print(f'{PART} {n} took {time.time() - START:.3f} s')",
        "reprise.emit('progress', [PART, n])",
        "reprise.save(f'{PART}-{n}', np.arange(n))",
        "inner(n)",
        "attempt(reprise.step(refuse), n)",
    ],
    "unseeded": [
        "np.random.default_rng().random()",
        "random.Random().random()",
        "list({'a', 'b', str(n)})",
        "os.listdir('data')",
    ],
    "draws": [
        "random.gauss(0, 1)",
        "np.random.normal()",
        "rng.integers(1000, size=2).tolist()",
        "own.random()",
        "model.sample()",
        "settings.rng.random()",
        "rng.spawn(1)[0].random()",
        "np.random.default_rng(sequence.spawn(1)[0]).random()",
        "np.random.seed(n) or np.random.random()",
        "random.seed(n) or random.random()",
        "copy.deepcopy(own).random()",
        "__import__('scipy.stats').stats.qmc.LatinHypercube(1, rng=rng).random(1).item()",
    ],
    "changes": [
        "history.append(n) or len(history)",
        "memo.setdefault(n % 2, len(memo))",
        "weights().update(w=weights()['w'] + n)",
        "setattr(model, 'calls', model.calls + 1)",
        "remember(n)",
        "history.append({'n': n, 'x': np.full(2, n / 2)}) or len(history)",
        "len(append_json('out/all.json', [PART, n]))",
        "pathlib.Path('large').write_text(f'{PART}{n}' * 600_000) + (n % 3 == 0 and len(open('large').read(n)))",
        "append('rows.csv', f'{PART},{n}\\n')",
        "append('grown.csv', f'{PART},{n}\\n') + len(open('grown.csv').read())",
        "append('part.csv', str(n)) and n % 2 and os.replace('part.csv', f'out/part {PART} {n}')",
        "os.path.exists(name := f'out/once {n}') or pathlib.Path(name).write_text(str(PART))",
        "logging.warning('%d %d', PART, n)",
        "reprise.step(lambda: memo)().update(last=n)",
        "log.write(f'{n} ')",
        "pathlib.Path('out/last').write_text(f'{PART} {n}')",
        "reprise.save('checkpoint', [PART, n])",
        "setattr(settings, 'scale', settings.scale + 1)",
    ],
    "client": [
        "measure(PART + n / 16)",
        "[it.value for it in session.submit([{'step': PART + n / 16 + k / 256} for k in (1, 2)], shots=1).result()]",
    ],
}
_ALL, _APART = ("pure", "unseeded", "draws", "changes", "client"), ("pure", "unseeded", "client")


@dataclass
class Way:
    """Its code leaves a ``result``. Under plain Python, it repeats only if its work is of the ``plain`` kinds."""

    code: str
    kinds: tuple[str, ...]
    plain: tuple[str, ...] = ("pure", "client")


_IN_TURN = ("pure", "draws", "changes", "client")
WAYS = [
    Way("result = [work(n) for n in items]", _ALL, _IN_TURN),
    *[Way("result = [reprise.step(work)(n) for n in items]", _ALL, _IN_TURN)] * 3,
    Way("result = [(reprise.step(work) if n % 2 else work)(n) for n in items]", _ALL, _IN_TURN),
    Way("result = reprise.step(lambda: [reprise.step(work)(n) for n in items])()", _ALL, _IN_TURN),
    Way("result = reprise.map(work, items, shares=3)", _ALL[:4], ("pure", "changes")),
    Way("result = reprise.map(lambda n: time.sleep(0.3) or work(n), items)", _ALL[:4], ("pure", "changes")),
    Way("with multiprocessing.Pool(WORKERS) as pool: result = pool.map(work, items)", (*_APART, "draws"), ("pure",)),
    Way(
        "with multiprocessing.Pool(WORKERS) as pool: result = sorted(map(repr, pool.imap_unordered(work, items)))",
        (*_APART, "draws"),
        ("pure",),
    ),
    Way(
        "with futures.ProcessPoolExecutor(WORKERS) as pool: result = list(pool.map(work, items, chunksize=WORKERS))",
        (*_APART, "draws"),
        ("pure",),
    ),
    Way(
        """\
        result = []
        with multiprocessing.Pool(WORKERS) as pool:
            for n in items: pool.apply_async(work, [n], callback=result.append)
            pool.close(), pool.join()
        result.sort(key=repr)""",
        (*_APART, "draws"),
        ("pure",),
    ),
    Way("with futures.ThreadPoolExecutor(WORKERS) as pool: result = list(pool.map(reprise.step(work), items))", _APART),
    Way(
        """\
        with futures.ThreadPoolExecutor(WORKERS) as pool:
            tasks = [pool.submit(work, n) for n in items]
            result = sorted(repr(each.result()) for each in futures.as_completed(tasks))""",
        _APART,
    ),
    Way(
        """\
        result = [None for _ in items]
        threads = [threading.Thread(target=lambda n: result.__setitem__(n, work(n)), args=[n]) for n in items]
        [each.start() for each in threads], [each.join() for each in threads]""",
        _APART,
    ),
    Way(
        """\
        async def chain(some): return [await asyncio.to_thread(work, n) for n in some]
        async def both(): return await asyncio.gather(chain(items[:2]), chain(items[2:]))
        result = asyncio.run(both())""",
        _APART,
    ),
    Way(
        """\
        @reprise.step
        def pooled():
            with multiprocessing.Pool(WORKERS) as pool: return pool.map(work, items)
        result = pooled()""",
        (*_APART, "draws"),
        ("pure",),
    ),
]


def compose(chance: random.Random) -> tuple[str, int]:
    """Returns a script, and how many of its first notes plain Python must agree with."""
    seed = chance.choice([None, chance.randrange(1, 99)])
    source, plain, repeats = HEAD.format(seed=seed), 0, True
    for part in range(chance.randint(2, 5)):
        way = chance.choice(WAYS)
        kinds = chance.choices(way.kinds, k=chance.randint(1, 3))
        pieces = ", ".join(chance.choice(WORK[kind]).replace("PART", str(part)) for kind in kinds)
        source += f"def work(n): return time.sleep(0.01) or [{pieces}]\nitems = range({chance.randint(3, 6)})\n"
        source += f"{textwrap.dedent(way.code)}\nnote('part {part}', result)\n"
        repeats = repeats and all(kind in way.plain and bool(seed or kind != "draws") for kind in kinds)
        plain += repeats
    return source + TAIL, plain
