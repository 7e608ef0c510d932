"""A script's random numbers follow from its seeds, and not from its crashes, its helpers or its machine."""

import random
import subprocess
import sys

import pytest
from script_runs import angles

DRAWS = """
    import functools, random, types, numpy as np, settings
    from scipy.stats import norm, qmc
    rng, sequence, legacy = np.random.default_rng(), np.random.SeedSequence(), np.random.RandomState()
    deep, sobol = {"all": [types.SimpleNamespace(chance=random.Random())]}, qmc.Sobol(1)
    class Walker:
        __slots__ = ("rng",)
        shared = random.Random()
        def __init__(self): self.rng = np.random.default_rng()
        def walk(self, n): return self.rng.random() + self.shared.random()
    @functools.lru_cache
    def cached(): return random.Random(1)
    def imported(n):
        from settings import other
        return other.random()
    def endless(chance=random.Random()):
        while True: yield chance.random()
    stream = endless()
    ways = [
        Walker().walk, functools.partial(lambda own, n: own.random(), np.random.default_rng()), imported,
        lambda n: rng.spawn(1)[0].random(), lambda n: np.random.default_rng(sequence.spawn(1)[0]).random(),
        lambda n: qmc.LatinHypercube(1, rng=rng).random(1).item(), lambda n: sobol.random(1).item(),
        lambda n: legacy.randn(), lambda n: deep["all"][0].chance.gauss(), lambda n: settings.rng.random(),
        lambda n: cached().random(), lambda n: float(norm.rvs()), lambda n: next(stream),
    ]
"""


@pytest.fixture
def drawing(scripts):
    (scripts.folder / "settings.py").write_text("import random\nrng, other = random.Random(), random.Random()")
    return scripts


def test_a_resume_draws_on_from_every_generator_that_skipped_steps_drew_from(drawing):
    source = f"""{DRAWS}
    for n in range(4):
        print(*(reprise.step(way)(n) for way in ways))
        print(*(each for way in ways for each in reprise.map(way, range(2), shares=1)))
        if n == 2: client.devices(), crash()
    """
    resumed, unbroken = drawing.to_the_end(source, "--seed", 5)[-1], drawing.run(source, "--seed", 5)
    numbers = " ".join(resumed.lines).split()
    assert resumed.lines == unbroken.lines and len(set(numbers)) == len(numbers) == 13 * 12


def test_a_mapped_call_draws_the_same_without_the_calls_before_it(drawing):
    run = drawing.run(f"""{DRAWS}
    from reprise._script.mapping import _Map
    cached()
    for way, items in (*((way, [(0,), (1,)]) for way in ways), (lambda own: own.random(), [(rng,)] * 2)):
        whole = _Map(way, items)
        print("alone" if whole.obstacle else whole.call(1) == [whole.call(0), whole.call(1)][1] != whole.call(0))
    """)
    assert run.lines == ["True"] * 6 + ["alone"] + ["True"] * 5 + ["alone", "True"], run.stderr


def test_a_map_follows_the_scripts_own_seed(scripts):
    source = """
        import random, numpy as np
        for seed in 1, 1, None, 2:
            if seed: random.seed(seed), np.random.seed(seed)
            print(*zip(*reprise.map(lambda _: (random.random(), np.random.rand()), "ab", shares=1)), sep="\\n")
        own = reprise.map(lambda own: own.random(), map(random.Random, "ab"), shares=1)
        assert own == [random.Random(seed).random() for seed in "ab"]
    """
    one, other = scripts.run(source), scripts.run(source)
    assert one.state == "succeeded" and one.lines == other.lines
    assert one.lines[:2] == one.lines[2:4] and len(set(one.lines)) == 6


def test_a_steps_result_shares_the_generator_that_it_holds(scripts):
    runs = scripts.to_the_end("""
        import random
        rng = random.Random(3)
        model = reprise.step(lambda: {"rng": rng})()
        print(model["rng"].random(), rng.random())
        client.devices(), crash()
    """)
    right = random.Random(3)
    assert [run.lines for run in runs] == [[f"{right.random()} {right.random()}"]] * 2


def test_a_pools_only_worker_draws_as_under_plain_python(scripts):
    (scripts.folder / "pools.py").write_text("""
import multiprocessing, random, numpy as np
def prepare(): random.seed(1), np.random.seed(2)
def draw(_): return random.random(), np.random.rand()
def main():
    for way in "fork", "spawn":
        with multiprocessing.get_context(way).Pool(1, prepare) as pool:
            print(pool.map(draw, range(3)))
""")
    source = "import pools\nif __name__ == '__main__': pools.main()"
    plain = subprocess.check_output([sys.executable, "-c", source], cwd=scripts.folder, text=True)
    assert scripts.run(source).lines == plain.splitlines()


def test_a_pool_asks_and_draws_the_same_with_any_number_of_workers(scripts, client):
    first, last = scripts.to_the_end("""
        import concurrent.futures, multiprocessing, random, numpy as np
        shared, workers = np.random.default_rng(1), 2 + (notes / "once").exists()
        forks = multiprocessing.get_context("fork")
        def prepare():
            global own
            own = np.random.default_rng()
            random.seed(3), np.random.seed()
        def measure(n):
            drawn = shared.random(), own.random(), random.random(), np.random.rand()
            return *drawn, n + session.run(RABI, {"theta": 1.5}).counts["1"] / 1e4
        with client.session() as session:
            with forks.Pool(workers, prepare) as pool:
                print(*sum(pool.map(measure, range(10)), ()))
            with concurrent.futures.ProcessPoolExecutor(workers, forks, prepare) as pool:
                print(*sum(pool.map(measure, range(10, 14), chunksize=workers), ()))
            client.devices(), crash()
    """)
    assert first.lines == last.lines and len(set(" ".join(last.lines).split())) == 14 * 5
    assert len(angles(client, first.job)) == 14


def test_a_seed_that_a_skipped_step_set_holds_for_a_pool(scripts):
    first, last = scripts.to_the_end("""
        import multiprocessing, random, numpy as np
        def draw(n): return random.random(), np.random.random()
        reprise.step(lambda: [random.seed(1), np.random.seed(2)])()
        with multiprocessing.Pool(2) as pool: print(pool.map(draw, range(3)))
        client.devices(), crash()
    """)
    assert first.lines == last.lines


def test_tasks_that_only_read_a_generator_see_it_as_the_script_left_it(scripts):
    run = scripts.run("""
        import copy, functools, multiprocessing, random, numpy as np
        base = np.random.PCG64(4)
        noise, plain, once, drawn = (each(5) for each in [np.random.default_rng, random.Random] * 2)
        disorder = functools.cache(lambda: once.normal())
        def read(n):
            own = np.random.Generator(base.jumped(n)), copy.deepcopy(noise), copy.deepcopy(plain)
            return [each.random() for each in own], drawn.random()
        def shared(n): return disorder()
        with multiprocessing.Pool(2) as pool: pooled, common = pool.map(read, range(4)), pool.map(shared, range(4), 1)
        for found in pooled, reprise.map(read, range(4)):
            print([each[0] for each in found] == [read(n)[0] for n in range(4)], len({each[1] for each in found}))
        print(common == [disorder()] * 4)
    """)
    assert run.lines == ["True 4", "True 4", "True"], run.stderr


def test_neither_a_pools_worker_nor_a_step_copies_the_data_that_it_reaches(scripts):
    run = scripts.run("""
        import multiprocessing, tracemalloc, numpy as np
        table, rows = np.zeros((2000, 2000)).T, [(n, n) for n in range(50_000)]
        def peak(n): return len(table) + len(rows) and tracemalloc.get_traced_memory()[1] >> 20
        strided, small = table[::2], reprise.step(lambda: len(table) + len(strided))
        reprise.step(abs)(1), tracemalloc.start()
        with multiprocessing.Pool(2) as pool: print(small() and max(pool.map(peak, range(2))) < 5)
    """)
    assert run.lines == ["True"], run.stderr


def test_the_children_of_a_generator_do_not_depend_on_the_worker_that_takes_a_task(scripts):
    first, last = scripts.to_the_end("""
        import multiprocessing, numpy as np
        def prepare(): global own; own = np.random.default_rng()
        def draw(n): return shared.spawn(1)[0].random(), own.spawn(1)[0].random()
        shared, resumed = np.random.default_rng(1), (notes / "once").exists()
        with multiprocessing.Pool(2 + resumed, prepare) as pool: drawn = pool.map(draw, range(12), 6 - 5 * resumed)
        print(drawn, len({each for pair in drawn for each in pair}))
        client.devices(), crash()
    """)
    assert first.lines == last.lines and last.lines[0].endswith(" 24")
