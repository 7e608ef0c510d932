"""Looking at what a step has changed must not change it."""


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
