"""A step is skipped only if a resume is left as the step would have left it."""

import pytest
from script_runs import Scripts

# Each has what a step does, and what shows it afterwards.
EFFECTS = [
    ("model()['w'] += 1", "model()"),
    ("model()['w'] += 1", "model()"),
    ("drawn()", "drawn()"),
    ("global best; best = current", "current.append(1) or best"),
    ("pair[0] = pair[1]", "pair[1].append(1) or pair"),
    ("holder.own = list(holder.own)", "shared.append(1) or holder.own"),
    ("Base.__subclasses__()[0].count += 1", "Holder.count"),
    ("global doomed; del doomed", "'doomed' in dir()"),
    ("os.environ['SCALE'] = '2'", "os.getenv('SCALE')"),
    ("sys.path.append('more')", "sys.path[-1]"),
    ("string.digits = '01'", "string.digits"),
    ("numpy.set_printoptions(precision=2)", "numpy.array([1 / 3])"),
    ("decimal.getcontext().prec = 3", "decimal.Decimal(1) / 3"),
    ("ready.set()", "ready.is_set()"),
    ("table.write('row')", "table.tell()"),
    ("os.chdir('/usr')", "os.getcwd()"),
]


def test_a_step_with_any_other_effect_runs_again(scripts):
    source = """
import decimal, functools, numpy, random, string, sys, threading
model, drawn = functools.cache(lambda: {"w": 0}), functools.lru_cache(lambda: random.random())
class Base: pass
class Holder(Base): count = 0
best, current, pair, holder, doomed, ready, table = [], [], [[], []], Holder(), 1, threading.Event(), open("t", "w")
holder.own = shared = []
"""
    source += "".join(f"@reprise.step\ndef act(): {does}\nact(), print({shows})\n" for does, shows in EFFECTS)
    first, last = scripts.to_the_end(source + "client.devices(), crash()")
    assert len(first.lines) == len(EFFECTS) and first.lines == last.lines


@pytest.mark.parametrize("moves", [False, True])
def test_a_skipped_step_leaves_its_files(scripts: Scripts, tmp_path, moves):
    (scripts.folder / "data").mkdir()
    (scripts.folder / "data/old").write_text("old")
    first = scripts.run(
        """
        import subprocess
        pathlib.Path("rows").write_text("head ")
        log = open("log", "a")
        @reprise.step
        def small(n):
            (notes / f"ran {os.urandom(4).hex()}").touch()
            os.makedirs("out/deep", exist_ok=True)
            for name in "data/old", "data/new", "out/deep/a": pathlib.Path(name).write_text(str(n))
            with open("rows", "a") as rows: rows.write(f"{n} ")
            log.write(str(n))
            subprocess.run(f"echo {n} > solved", shell=True)
        @reprise.step
        def large(n): pathlib.Path("large").write_text(str(n) * (2 << 20))
        for n in range(2):
            small(n), large(n)
            print([open(name).read(9) for name in ("data/old", "data/new", "out/deep/a", "rows", "solved", "large")])
        reprise.step(os.remove)("data/old"), log.close()
        print(os.listdir("data"), open("log").read())
        client.devices(), crash()
        """,
        *("--input", "data"),
    )
    last = scripts.resume(first.job, folder=tmp_path if moves else None)
    assert len(first.lines) == 3 and first.lines == last.lines
    assert len(list(scripts.notes.glob("ran *"))) == 2
