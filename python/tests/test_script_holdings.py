"""Watching a script must not change what it does."""


def test_a_step_leaves_dicts_as_plain_python_does(scripts):
    first, last = scripts.to_the_end("""
        class Hertz(dict):
            def __setitem__(self, key, megahertz): super().__setitem__(key, megahertz * 1000000)
        tones, recent = Hertz(), {"a": 1, "b": 2}
        @reprise.step
        def tune(): tones["q0"] = 5
        @reprise.step
        def use(): recent["c"] = 3; recent["a"] = recent.pop("a")
        tune(), use(), print(tones, list(recent)), client.devices(), crash()
    """)
    assert first.lines == last.lines == ["{'q0': 5000000} ['b', 'c', 'a']"]


def test_a_finished_future_calls_back_at_once_beside_another_callback(scripts):
    first, last = scripts.to_the_end("""
        import concurrent.futures, threading
        go, began, over, seen = threading.Event(), threading.Event(), threading.Event(), []
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            (done := pool.submit(int)).result()
            pool.submit(go.wait).add_done_callback(lambda _: (began.set(), over.wait(60)))
            go.set(), began.wait(60), done.add_done_callback(seen.append), print(len(seen)), over.set()
        client.devices(), crash()
    """)
    assert first.lines == last.lines == ["1"], "it was not called back"


def test_a_callback_may_wait_for_another(scripts):
    first, last = scripts.to_the_end("""
        import concurrent.futures, threading
        go, began, over = threading.Event(), threading.Event(), threading.Event()
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            pool.submit(go.wait).add_done_callback(lambda _: (began.set(), print(over.wait(20))))
            pool.submit(began.wait).add_done_callback(lambda _: over.set()), go.set()
        client.devices(), crash()
    """)
    assert first.lines == last.lines == ["True"]
