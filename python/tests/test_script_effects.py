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


def test_a_step_that_tells_how_long_the_script_has_run_is_skipped(scripts):
    first, last = scripts.to_the_end("""
        import time
        START = time.time()
        def main(began):
            @reprise.step
            def read(): return print(time.time() - START, time.perf_counter() - began) or os.urandom(4)
            print(read())
        main(time.perf_counter()), client.devices(), crash()
    """)
    assert first.lines == last.lines


def test_a_skipped_steps_exception_has_its_cause(scripts):
    first, last = scripts.to_the_end("""
        @reprise.step
        def fail(cause):
            try: 1 / 0
            except ZeroDivisionError: raise ValueError(os.urandom(4)) from cause
        for cause in None, KeyError("k"):
            try: fail(cause and KeyError)
            except ValueError as error: print(error, repr(error.__cause__), repr(error.__context__))
        client.devices(), crash()
    """)
    assert first.lines == last.lines and "KeyError() ZeroDivisionError" in last.lines[1]


def test_a_helpers_call_is_not_used_if_a_cache_held_another_value_there(scripts):
    run = scripts.run("""
        import functools
        from reprise._script import host, steps
        gain, call = functools.cache(lambda: pathlib.Path("gain").read_text()), lambda: gain()
        pathlib.Path("gain").write_text("1"), gain()
        host.SETTING["helps"] = True
        helped, offer = steps._Call(call, (), {}), {}
        helped.ask = lambda body: offer.update(body)
        helped.compute()
        for value in "12":
            gain.cache_clear(), pathlib.Path("gain").write_text(value), gain()
            print(repr(steps._Call(call, (), {}).differs_from_helpers(offer)))
    """)
    assert run.lines == ["''", "'the cache of <lambda> differs'"], run.stderr
