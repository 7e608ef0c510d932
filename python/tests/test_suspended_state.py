"""The API calls a suspended job waiting, which every release's package can read."""

import pytest

from reprise.views import State, Status


@pytest.mark.parametrize(
    ("fields", "state"),
    [
        ({"shownState": "waiting", "setback": "SETBACK_SUSPENDED"}, State.SUSPENDED),
        ({"shownState": "waiting", "setback": "SETBACK_UNBOOKED"}, State.WAITING),
        ({"state": "JOB_STATE_CANCELLED", "setback": "SETBACK_SUSPENDED"}, State.CANCELLED),
    ],
)
def test_only_a_job_that_awaits_its_owner_is_suspended(fields: dict[str, str], state: State) -> None:
    assert Status._parse({"id": "1", "owner": "ada", "state": "JOB_STATE_RUNNING", **fields}).state is state
