"""An outcome is put together from its replies, and is sound only if all have come."""

import pytest

from reprise.outcomes import _Answers


def outcome_of(replies, **last):
    answers = _Answers()
    for number, body in enumerate([*replies, {"total": 1, "label": None, "error": None, **last}]):
        answers.add(number, {"index": 0, **body})
    return answers.outcomes[0]


def row(number, **more):
    return {"row": number, "device": "a/q", "under": [], "part": {"counts": {str(number): 1}}, **more}


@pytest.mark.parametrize(
    ("replies", "after"),
    [
        (
            [row(0), row(1, more=True, to=1), row(1, more=True, to=2, **{"from": 1}), row(1, **{"from": 2}), row(2)],
            {"rows": 3},
        ),
        ([{"from": n, "shots": ["1"]} for n in range(3)], {"shots": 3}),
        ([{"part": {"counts": {"1": 1}}}] * 3, {"parts": 3}),
    ],
)
def test_an_outcome_that_lacks_any_reply_fails(replies, after):
    assert outcome_of(replies, after=after).ok
    for lost in range(len(replies)):
        outcome = outcome_of(replies[:lost] + replies[lost + 1 :], after=after)
        assert outcome.error.startswith("incomplete")
        assert [list(each.counts) for each in outcome.rows] == [[str(n)] for n in range(len(outcome.rows))]
