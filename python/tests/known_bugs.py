"""`@pytest.mark.known_bug(REASON)` marks a test that shows a known issue or a proven limit.

The test runs. It counts as an expected failure only if its error matches the regular expression REASON.
"""

import re
from collections.abc import Generator

import pytest


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "known_bug(reason): expected to fail with an error that matches reason")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item: pytest.Item) -> Generator[None, None, None]:
    mark = item.get_closest_marker("known_bug")
    if mark is None:
        return (yield)
    (reason,) = mark.args
    try:
        yield
    except (Exception, pytest.fail.Exception) as error:
        if not re.search(reason, f"{type(error).__name__}: {error}"):
            raise
        pytest.xfail(f"known bug: {reason}")
    pytest.fail("the known bug did not show; if it is fixed, remove this mark and its line in the README")
