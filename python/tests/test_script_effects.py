"""A step is skipped only if a resume is left as the step would have left it."""

import sqlite3
from contextlib import closing

import pytest
from script_runs import Scripts, printed, without_mounts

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
    ("pair.append(shared)", "shared.append(2) or pair"),
    ("global best; best = pair[0] = [7]", "best.append(3) or pair"),
    ("pair.append(model())", "model().clear() or pair"),
    ("pair.pop(0), pair.append(1)", "pair"),
    ("pair.append(1), numbers.fill(2)", "pair, numbers"),
    ("pair.append(numbers[:1])", "numbers.fill(3) or pair"),
    ("holder.n = holder.table.write('row')", "table.tell()"),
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
numbers, holder.table = numpy.zeros(2), table
"""
    source += "".join(f"@reprise.step\ndef act(): {does}\nact(), print({shows})\n" for does, shows in EFFECTS)
    first, last = scripts.to_the_end(source + "client.devices(), crash()")
    assert len(first.lines) == len(EFFECTS) and first.lines == last.lines


@pytest.mark.parametrize("moves", [False, True])
def test_a_skipped_step_leaves_its_files(scripts: Scripts, elsewhere, moves):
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
    last = scripts.resume(first.job, folder=elsewhere if moves else None)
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


def test_a_step_that_stores_new_data_is_skipped_and_the_data_is_stored_again(scripts):
    first, last = scripts.to_the_end("""
        import collections, httpx, numpy as np, time
        class Fit:
            tries = 0
            def __init__(self): self.seconds, self.slots = 0.0, [None, None]
        fit, history, by_name, calls, web = Fit(), [], collections.defaultdict(list), 0, httpx.Client()
        def main(total=0):
            @reprise.step
            def point(n, out):
                global calls; nonlocal total
                (notes / f"ran {os.urandom(4).hex()}").touch(), os.mkdir(f"run{n}"), web.headers
                history.append(row := {"at": time.time(), "x": np.full(2, time.time() % 1)})
                by_name["a"].append(time.time()), out.append((n, time.time()))
                calls, total, Fit.tries, fit.seconds, fit.slots[n] = calls + 1, total + time.time(), n, row["at"], [n]
                return row["at"]
            for n in range(2): reprise.emit("at", point(n, out := [])), print(out, total)
        main(), print(vars(fit), Fit.tries, history, by_name, calls)
        client.devices(), crash()
    """)
    assert first.lines == last.lines != [] and len(list(scripts.notes.glob("ran *"))) == 2
    assert "again" not in first.stderr


def test_a_step_that_runs_again_appends_its_row_once(scripts):
    _, last = scripts.to_the_end("""
        numbers = (n for n in range(9))
        @reprise.step
        def point():
            with open("rows", "a") as rows: print(next(numbers), file=rows)
        point(), point(), client.devices(), crash(), point(), print(open("rows").read().split())
    """)
    assert last.lines == ["['0', '1', '2']"]


UPDATING = """
import h5py, json, numpy as np, sqlite3
kept = sqlite3.connect("kept.db")
kept.execute("create table if not exists t (x primary key)")
@reprise.step
def point(n):
    with kept: kept.execute("insert into t values (?)", [n])
    with h5py.File("large.h5", "a") as file: file[str(n)] = np.zeros(200_000)
    pathlib.Path("all.json").write_text(json.dumps([*json.load(open("all.json")), n]))
os.path.exists("all.json") or pathlib.Path("all.json").write_text("[]")
point(0), point(1), client.devices(), crash(), point(2)
print([x for x, in kept.execute("select x from t")], list(h5py.File("large.h5")), open("all.json").read())
"""


@pytest.mark.parametrize("moves", [False, True])
def test_a_resume_keeps_what_others_have_added_to_a_file_that_its_steps_update(scripts, elsewhere, moves):
    first = scripts.run(UPDATING)
    (scripts.folder / "all.json").write_text("[0, 1, 9]")
    with closing(sqlite3.connect(scripts.folder / "kept.db")) as database, database:
        database.execute("insert into t values (9)")
    last = scripts.resume(first.job, folder=elsewhere) if moves else scripts.resume(first.job, in_place=True)
    rows = [0, 1, 2] if moves else [0, 1, 9, 2]
    assert last.lines == [f"{rows} ['0', '1', '2'] {rows}"], last.stderr


@pytest.mark.parametrize("moves", [False, True])
def test_a_step_does_not_run_again_for_a_large_file_that_was_replaced(scripts, tmp_path, moves):
    first = scripts.run("""
        @reprise.step
        def point(n):
            with (notes / "ran").open("a") as ran: ran.write(str(n))
            pathlib.Path("state").write_text(str(n) * (2 + n << 20))
        point(0), point(1), print(os.path.getsize("state")), point(2), point(3), print(open("state").read(1))
        point(4), point(5), reprise.step(lambda: pathlib.Path("state").write_text("end"))()
        client.devices(), crash(), print(open("state").read())
    """)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    last = scripts.resume(first.job, folder=elsewhere if moves else None)
    assert last.lines == [*first.lines, "end"] and (scripts.notes / "ran").read_text() == "012345"


def test_a_resume_tries_a_step_again_whose_exception_was_the_last_thing_before_the_crash(scripts):
    *_, last = scripts.to_the_end("""
        import time
        def once(name): return not (notes / name).exists() and not (notes / name).touch()
        @reprise.step
        def fetch():
            if once("down"): raise ConnectionError
            client.devices(), crash("in the second try")
            return 5
        try: print(reprise.step(lambda: fetch())())
        except ConnectionError: time.sleep(0.5), crash()
    """)
    assert last.lines == ["5"]


CHANGING = """
import numpy as np, time, uuid
def add(name, row):
    with open(name, "a") as file: print(row, file=file)
row, rows = reprise.step(lambda n: add("rows", n)), pathlib.Path("rows")
def tidy(): return rows.write_text("".join(sorted(rows.open())))
@reprise.step
def flush(): add("all", (rows.read_text(), time.time())), rows.unlink()
@reprise.step
def begin(): return os.mkdir("out"), add("all", 0), rows.write_text(run := uuid.uuid4().hex), run
@reprise.step
def total(n): np.save("sum.npy", n + (np.load("sum.npy") if os.path.exists("sum.npy") else np.zeros(200_000)))
"""


@pytest.mark.parametrize(
    ("does", "shows"),
    [
        ("row(3), row(1), row(2), reprise.step(tidy)()", "rows.read_text()"),
        ("row(3), row(1), row(2), tidy()", "rows.read_text()"),
        ("row(0), row(1), flush(), row(2), row(3), flush(), row(4)", "rows.read_text(), open('all').read()"),
        ("row(0), row(1), flush(), row(2), flush()", "rows.exists(), open('all').read()"),
        ("run = begin(); row(0), row(1)", "run, rows.read_text()"),
        ("total(1), total(2), total(3)", "np.load('sum.npy')[0]"),
    ],
)
@pytest.mark.parametrize("moves", [False, True])
def test_a_step_is_not_applied_again_to_a_file_that_the_script_changed_later(scripts, tmp_path, does, shows, moves):
    first = scripts.run(f"{CHANGING}{does}\nprint([{shows}]), client.devices(), crash()")
    (elsewhere := tmp_path / "elsewhere").mkdir()
    last = scripts.resume(first.job, folder=elsewhere if moves else None)
    assert first.lines == last.lines != [] and last.state == "succeeded", last.stderr


def test_a_step_may_use_a_database_that_gives_text_as_bytes(scripts):
    run = scripts.run("""
        import sqlite3
        database = sqlite3.connect("kept.db")
        database.text_factory = bytes
        print(reprise.step(lambda: database.execute("select 'a'").fetchone())())
    """)
    assert run.lines == ["(b'a',)"], run.stderr


NAMED = """
import logging, uuid
logging.basicConfig()
RUN, seen = uuid.uuid4(), []
def main(pid):
    @reprise.step
    def read():
        print(f"run {RUN.hex[:8]}"), logging.info("in %d", pid), seen.append(1)
        return os.urandom(4).hex(), TAG
    reprise.emit("reading", read()[0])
main(os.getpid()), client.devices(), crash()
"""


@pytest.mark.parametrize("tag", ["None", pytest.param("RUN", marks=pytest.mark.known_bug("as RUN differs"))])
def test_a_step_that_tells_a_name_which_does_not_repeat_is_skipped(scripts, tag):
    assert len(scripts.to_the_end(NAMED.replace("TAG", tag))) == 2


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_saved_step_does_not_run_again_on_files_in_other_folders(scripts, tmp_path, is_linked):
    (scratch := tmp_path / "scratch").mkdir()
    (scratch / "all").write_text("")
    (scripts.folder / "out").symlink_to(scratch)
    first = scripts.run(f"""
        import tempfile
        scratch = pathlib.Path({"out" if is_linked else str(scratch)!r})
        @reprise.step
        def add(n):
            (scratch / "all").write_text((scratch / "all").read_text() + n), (scratch / "report").write_text(n)
            return tempfile.mkdtemp(dir=scratch)
        for n in "12": os.rmdir(work) if os.path.exists(work := add(n)) else None, reprise.emit("work", work)
        client.devices(), crash()
    """)
    (scratch / "report").write_text("edited")
    assert scripts.resume(first.job).state == "succeeded"
    assert [(scratch / each).read_text() for each in ("all", "report")] == ["12", "edited"]


def test_a_step_that_makes_a_sandboxs_scratch_files_again_has_its_saved_result(scripts, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    first, last = scripts.to_the_end(f"""
        import tempfile
        from reprise._script import host, sandbox
        host.SETTING["isolated"], sandbox.SCRATCH, seen = True, [{str(scratch)!r}], []
        @reprise.step
        def solve(): return seen.append(os.urandom(4)), tempfile.mkdtemp(dir={str(scratch)!r})
        print(solve(), seen)
        host.SETTING["isolated"] = False
        client.devices(), crash()
    """)
    assert first.lines == last.lines != [] and len(list(scratch.iterdir())) == 2


def test_so_has_one_that_gives_its_working_files_random_names(scripts, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    first, last = scripts.to_the_end(f"""
        import tempfile
        from reprise._script import host, sandbox
        host.SETTING["isolated"], sandbox.SCRATCH = True, [{str(scratch)!r}]
        @reprise.step
        def solve():
            tempfile.mkdtemp(dir={str(scratch)!r}), os.mkdir(name := "run" + os.urandom(4).hex())
            return pathlib.Path(name, "out").write_text(name), name
        print(solve(), [(str(each), each.read_text()) for each in pathlib.Path().glob("run*/*")], len(os.listdir()))
        host.SETTING["isolated"] = False
        client.devices(), crash()
    """)
    assert first.lines == last.lines != []


def test_so_has_one_that_then_misses_a_temporary_folder(scripts, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    first = scripts.run(f"""
        import shutil, tempfile
        from reprise._script import host, sandbox
        host.SETTING["isolated"], sandbox.SCRATCH = True, [{str(scratch)!r}]
        @reprise.step
        def solve(work): return pathlib.Path(work, "out").touch(), pathlib.Path("kept").write_text("42")
        try: print(solve(work := reprise.step(lambda: tempfile.mkdtemp(dir={str(scratch)!r}))()), open("kept").read())
        finally: host.SETTING["isolated"] = False
        shutil.rmtree(work, True), client.devices(), crash()
    """)
    last = scripts.resume(first.job)
    assert last.state == "succeeded" and first.lines == last.lines == ["(None, 2) 42"], last.stderr


@pytest.mark.known_bug("the file is missing")
def test_a_resume_has_a_steps_file_that_is_gone_from_another_folder(scripts):
    first = scripts.run("reprise.step(lambda: (notes / 'part').write_text('7'))(), client.devices(), crash()")
    (scripts.notes / "part").unlink()
    scripts.resume(first.job)
    assert (scripts.notes / "part").exists(), "the file is missing"


def test_a_helpers_call_is_not_used_if_it_found_out_something_else_about_a_file(scripts):
    run = scripts.run("""
        from reprise._script import host, outside
        host.SETTING["helps"] = True
        outside.install()
        def adding(ask, **options):
            with open("table", "a", **options) as file: ask(file)
        for call in (
            lambda: adding(lambda file: file.write("row")),
            lambda: adding(lambda file: file.tell()),
            lambda: adding(lambda file: os.fstat(file.fileno())),
            lambda: adding(lambda file: file.write("row"), encoding="utf-8-sig"),
            lambda: pathlib.Path("table").unlink(missing_ok=True),
        ):
            pathlib.Path("table").unlink(missing_ok=True)
            with outside.watched() as used: call()
            pathlib.Path("table").write_text("an earlier call's")
            print(outside.difference(used) or "used")
    """)
    assert run.lines == ["used", *["path table"] * 4], run.stderr


def test_what_a_step_prints_logs_or_warns_of_is_kept_in_memory_in_a_resume_too(scripts):
    first, last = scripts.to_the_end("""
        import contextlib, io, logging, warnings
        class Lines:
            def __init__(self): self.lines = []
            def write(self, text): self.lines.append(text)
            def flush(self): pass
        says = reprise.step(lambda: print("said"))
        with contextlib.redirect_stdout(Lines()) as own: says()
        with contextlib.redirect_stdout(io.TextIOWrapper(io.BytesIO())) as wrapped: says()
        logging.root.addHandler(logging.StreamHandler(logged := io.StringIO()))
        reprise.step(lambda: logging.error("logged"))()
        with warnings.catch_warnings(record=True) as caught: reprise.step(lambda: warnings.warn("warned"))()
        print(own.lines, wrapped.buffer.getvalue(), logged.getvalue().strip(), len(caught))
        client.devices(), crash()
    """)
    assert first.lines == last.lines == [r"['said', '\n'] b'said\n' logged 1"]


def test_a_steps_result_stays_a_view_of_the_scripts_array(scripts):
    first, last = scripts.to_the_end("""
        import numpy
        weights = numpy.ones((2, 3))
        column = reprise.step(lambda: weights[::-1, 1])()
        column += [10, 20]
        print(weights.tolist()), client.devices(), crash()
    """)
    assert first.lines == last.lines == ["[[1.0, 21.0, 1.0], [1.0, 11.0, 1.0]]"]


def test_a_steps_entry_has_nothing_of_a_file_that_another_program_changed(scripts, client):
    (scripts.folder / "keys.txt").write_text("old")
    run = scripts.run("""
        @reprise.step
        def work():
            os.system("test -s keys.txt")
            os.spawnlp(os.P_WAIT, "sh", "sh", "-c", "echo secret > keys.txt; echo secret > diary.txt")
        work()
    """)
    printed(client, run.job)
    log = str([each.fields for each in client.job(run.job).records("telemetry") if "wrote" in str(each.fields)])
    assert "private" in log and not any(each in log for each in ("keys.txt", "diary.txt", "kept"))


@pytest.mark.parametrize("repeats", [False, True])
def test_without_the_cache_a_saved_result_stands_if_a_program_writes_the_same(scripts, elsewhere, repeats):
    first = scripts.run(f"""
        @reprise.step
        def solve():
            os.spawnlp(os.P_WAIT, "sh", "sh", "-c", "echo {1 if repeats else "$$"} > out")
            return os.urandom(8)
        print(solve()), client.devices(), crash()
    """)
    scripts._environment = scripts._environment | {"XDG_CACHE_HOME": str(elsewhere.parent / "another cache")}
    last = scripts.resume(first.job, folder=elsewhere)
    assert "runs again" in last.stderr and (last.state, last.lines == first.lines) == ("succeeded", repeats)


@pytest.mark.parametrize("in_step", [False, True])
def test_a_resume_adds_no_row_twice_to_a_file_behind_a_link(scripts, tmp_path, in_step):
    (scratch := tmp_path / "scratch").mkdir()
    (scripts.folder / "out").symlink_to(scratch)
    first = scripts.run(f"""
        {"@reprise.step" * in_step}
        def add(n):
            with open("out/rows", "a") as rows: rows.write(n)
        add("1"), client.devices(), crash(), add("2")
    """)
    last = scripts.resume(first.job)
    if not in_step:
        assert (last.state, (scratch / "rows").read_text()) == ("interrupted", "1") and "behind a link" in last.stderr
        (scratch / "rows").write_text("")
        last = scripts.resume(first.job)
    assert (last.state, (scratch / "rows").read_text()) == ("succeeded", "12")


@pytest.mark.parametrize(
    "adds",
    [
        "rows = open('out/rows', 'a'); add = reprise.step(lambda n: print(n, end='', file=rows, flush=True))",
        "def add(n): (it := multiprocessing.get_context('fork').Process(target=row, args=[n])).start(), it.join()",
        "def add(n): n in open('out/rows').read() or write(n)",
    ],
)
def test_a_resume_that_would_add_no_row_twice_goes_on(scripts, tmp_path, adds):
    (scratch := tmp_path / "scratch").mkdir()
    (scratch / "rows").touch()
    (scripts.folder / "out").symlink_to(scratch)
    *_, last = scripts.to_the_end(f"""
        import multiprocessing
        def write(n):
            with open("out/rows", "a") as file: file.write(n)
        row = reprise.step(write)
        {adds}
        add("1"), client.devices(), crash(), add("2")
    """)
    assert (last.state, (scratch / "rows").read_text()) == ("succeeded", "12")


@pytest.mark.known_bug("the row is there twice")
def test_nor_to_a_file_in_another_folder(scripts):
    scripts.to_the_end("print(1, file=open(notes / 'rows', 'a'), flush=True), client.devices(), crash()")
    assert (scripts.notes / "rows").read_text() == "1\n", "the row is there twice"


@pytest.mark.parametrize(
    "probe",
    ["os.path.exists(home + '/done')", "'done' in os.listdir(home)", "__import__('subprocess').call('ls', cwd=home)"],
)
def test_without_mounts_a_resume_does_not_see_the_crashs_files_by_a_whole_path(scripts, tmp_path, probe):
    scripts._environment = without_mounts(scripts._environment, tmp_path)
    source = f"home = {str(scripts.folder)!r}; print({probe}); open('done', 'w'); client.devices(), crash()"
    last = scripts.resume(scripts.run(source).job)
    assert (last.state, last.lines) == ("interrupted", []) and "in full" in last.report["error"]


@pytest.mark.known_bug("the setting is lost")
def test_a_skipped_step_leaves_a_librarys_setting_as_it_did(scripts):
    source = """
        import csv
        @reprise.step
        def configure(): csv.field_size_limit(5)
        configure(), client.devices(), crash()
        reprise.set_result(csv.field_size_limit())
    """
    assert scripts.to_the_end(source)[-1].report["result"] == 5, "the setting is lost"
