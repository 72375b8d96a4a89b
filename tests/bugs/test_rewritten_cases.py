"""A faulty model must not become proven by a rewrite that keeps its fault.

A consistent renaming must change no verdict at all.
"""

import functools
import zlib

import pytest

from tests.support.bug_cases import read_failure_reason
from tests.support.models import REPOSITORY_ROOT, load_document, read_expected_verdicts
from tests.support.random_slices import IS_LONG_MODE
from tests.support.rewrites import read_case, rewrite_case
from tests.support.runs import get_obligations, run_model

TEST_DIRECTORY = REPOSITORY_ROOT / "tests"
# A search or the solver decides these handlers of production size, each in up to a minute.
LARGE_DIRECTORIES = ("handlers", "wide")
GUARDED_VERDICTS = ("not_proven", "unknown")
FAULTY_VERDICTS = (*GUARDED_VERDICTS, "disproven")
# The rewrites of each group, in their order, and the expected verdicts of the cases that it takes.
GROUPS = {
    "expressions": (
        "swap_operands negate_comparisons compare_with_true "
        "bind_operands bind_literals bind_expressions",
        FAULTY_VERDICTS,
    ),
    "branches_and_spelling": (
        "return_early nest_conjunctions move_steps_into_else swap_branches set_flags "
        "use_pascal_case reverse_declarations qualify_tables",
        FAULTY_VERDICTS,
    ),
    "neutral_names": (
        "add_columns add_fields add_logging add_queries add_subscribers use_neutral_names",
        GUARDED_VERDICTS,
    ),
    "busy_topics": ("add_calling_subscribers add_publishers", GUARDED_VERDICTS),
    "forwarding_hops": ("add_forwarding_hops", GUARDED_VERDICTS),
    "distinct_fields": ("use_distinct_fields", FAULTY_VERDICTS),
    "further_conditions": ("add_conditions", FAULTY_VERDICTS),
    "mixed_conditions": ("mix_conditions", GUARDED_VERDICTS),
    "long_conditions": ("lengthen_conditions", GUARDED_VERDICTS),
    "long_bindings": ("lengthen_bindings", GUARDED_VERDICTS),
}
RENAMINGS = ("use_neutral_names", "use_suggestive_names", "use_identifier_names")
# Outside the long mode, these take one model in `SAMPLE_SIZE`, and the directories in which a name
# or a condition has hidden a fault.
SAMPLED_GROUPS = {
    "distinct_fields": (
        "early_call_at_provider entity_named_like_request overwrite_by_other_service "
        "price_read_by_two_operations resend_outlives_retention serialization_through_adapter "
        "shared_ledger_key status_set_by_webhook double_route_variants"
    ),
    "further_conditions": "message_cycle_behind_inbox shared_inbox_variants two_subscribers_pay",
    "mixed_conditions": (
        "callee_awaits_message check_by_conditional_write conditional_let_hides_work "
        "late_reply_dropped mark_first_behind_gateway message_cycle_behind_inbox "
        "overwritten_status_variants query_answers_no_after_fault retry_topic_shares_inbox"
    ),
    "long_conditions": "",
    "long_bindings": "",
    "use_neutral_names": "early_call_at_provider resend_variants",
    "use_suggestive_names": "high_water_mark_drops_work resend_with_key_prefixes",
    "use_identifier_names": "coarse_inbox_key entity_named_like_request",
}
SAMPLE_SIZE = 25
# The text without which the rewrites of a group leave a model as it is.
REQUIRED_TEXTS = {
    "busy_topics": "topics:",
    "forwarding_hops": "publish:",
    "once_per_step": "externals:",
}
# Behind a hop, a subscriber no longer continues its publisher, and gets the finding itself.
MOVED_FAULTS = {("forwarding_hops", "no_shared_table_bug"): ["shop.ship/recoverability"]}


def list_faulty_obligations(expected, verdicts):
    return [name for name, verdict in expected.items() if "/" in name and verdict in verdicts]


@functools.cache
def list_case_paths():
    """A rewrite takes one document, and a model with an expected failure shows nothing."""
    return [
        path
        for directory in ("bugs", "cases")
        for path in sorted((TEST_DIRECTORY / directory).rglob("*.yaml"))
        if not (read_failure_reason(path) or "\n---\n" in path.read_text())
        if path.parent.name not in LARGE_DIRECTORIES
    ]


def iter_parameters(group, verdicts):
    for path in list_case_paths():
        name = f"{group}-{path.parent.name}/{path.stem}"
        is_selected = (
            IS_LONG_MODE
            or group not in SAMPLED_GROUPS
            or path.parent.name in SAMPLED_GROUPS[group].split()
            or zlib.crc32(name.encode()) % SAMPLE_SIZE == 0
        )
        is_rewritten = is_selected and REQUIRED_TEXTS.get(group, "") in path.read_text()
        if is_rewritten and list_faulty_obligations(read_expected_verdicts(path), verdicts):
            yield pytest.param(group, path, id=name)


def check_obligations(case, names):
    obligations = get_obligations(run_model(load_document(case.document), select=tuple(names)))
    for obligation in (obligations[name] for name in names):
        assert obligation.cause != "fault" and "A fault prevented" not in obligation.reason
    return [obligations[name].verdict for name in names]


@pytest.mark.parametrize(
    ("group", "path"),
    [item for group, (_, verdicts) in GROUPS.items() for item in iter_parameters(group, verdicts)],
)
def test_rewritten_fault_is_not_proven(group, path):
    rewrites, verdicts = GROUPS[group]
    case = rewrite_case(path, rewrites.split())
    names = MOVED_FAULTS.get((group, path.stem)) or list_faulty_obligations(case.expected, verdicts)
    assert "proven" not in check_obligations(case, names)


@pytest.mark.parametrize(
    ("renaming", "path"),
    [item for name in RENAMINGS for item in iter_parameters(name, (*FAULTY_VERDICTS, "proven"))],
)
def test_renaming_changes_no_verdict(renaming, path):
    cases = [rewrite_case(path, rewrites) for rewrites in ([], [renaming])]
    original, renamed = (check_obligations(c, [n for n in c.expected if "/" in n]) for c in cases)
    assert renamed == original


@pytest.mark.parametrize(
    ("group", "path"), list(iter_parameters("once_per_step", GUARDED_VERDICTS))
)
def test_once_per_step_hides_no_fault(group, path):
    """It answers only `<external>/once_per`, which a correct design with the same steps has too."""
    case = read_case(path)
    for external in case.document["externals"].values():
        if external["idempotency"] in ("none", "by_key"):
            external.setdefault("once_per", "step")
    names = list_faulty_obligations(case.expected, GUARDED_VERDICTS)
    if names := [name for name in names if not name.endswith("/once_per")]:
        assert "proven" not in check_obligations(case, names)
    else:
        closed_cases = (TEST_DIRECTORY / "intent" / "closed_cases.yaml").read_text()
        assert f"{path.relative_to(TEST_DIRECTORY).with_suffix('')}:" in closed_cases
