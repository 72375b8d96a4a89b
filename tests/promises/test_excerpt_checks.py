"""The check of excerpts notices each entry of the header that one omits or changes wrongly."""

import pytest

from tests.promises.excerpt_checks import list_excerpt_errors


def create_report(steps, set_ids, sets):
    return {
        "obligations": [],
        "services": {},
        "exposed_steps": {"topic t": steps},
        "blocker_set_ids": set_ids,
        "blocker_sets": sets,
    }


STEPS, SET_IDS, SETS = {"a.x": [1], "b.x": [2]}, {"a.x/idempotency": ["s"]}, {"s": ["i"]}
REPORTS = {
    "report": create_report(STEPS | {"c.x": [3]}, SET_IDS, SETS),
    "base": create_report(STEPS, SET_IDS, SETS),
}


@pytest.mark.parametrize(
    ("steps", "sets", "expected"),
    [
        ({"a.x": [1], "c.x": [3]}, SETS, []),
        ({"a.x": [1]}, SETS, ["omits ('exposed_steps', 'topic t', 'c.x')"]),
        ({"c.x": [3]}, SETS, ["omits ('exposed_steps', 'topic t', 'a.x')", "only one"]),
        ({"a.x": [1], "b.x": [2], "c.x": [3]}, SETS, ["only one of its reports has the unchanged"]),
        ({"a.x": [0], "c.x": [3]}, SETS, ["has another"]),
        ({"a.x": [1], "c.x": [3]}, {}, ["omits the set"]),
    ],
)
def test_excerpt_needs_the_covered_changed_and_cited_entries(steps, sets, expected):
    excerpt = {
        "services": ["a"],
        "report": create_report(steps, SET_IDS, sets),
        "base": create_report({"a.x": [1]}, SET_IDS, SETS),
    }
    errors = list(list_excerpt_errors({}, excerpt, REPORTS))
    assert len(errors) == len(expected)
    assert all(text in error for text, error in zip(expected, errors, strict=True))
