"""A faulty model must not become proven by a rewrite that keeps its fault."""

import pytest

from tests.support.bug_cases import read_failure_reason
from tests.support.models import REPOSITORY_ROOT, load_document, read_expected_verdicts
from tests.support.rewrites import rewrite_case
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
}
# The text without which the rewrites of a group leave a model as it is.
REQUIRED_TEXTS = {"busy_topics": "topics:", "forwarding_hops": "publish:"}
HOP = "The pattern needs the operation that publishes to the topic of the subscriber."
EXPECTED_FAILURES = {
    ("forwarding_hops", "continuation_foreign_copy/continuation_foreign_copy_bug"): HOP,
    ("forwarding_hops", "early_input_behind_poller/expiry_poller_overtakes_message_bug"): HOP,
    ("forwarding_hops", "erased_value_variants/erased_by_subscriber_bug"): HOP,
    ("forwarding_hops", "erased_value_variants/skipped_by_subscriber_bug"): HOP,
    ("forwarding_hops", "insert_missed_by_subscriber/batch_summed_by_subscriber_bug"): HOP,
    ("forwarding_hops", "late_reply_dropped/timer_message_bug"): HOP,
    ("forwarding_hops", "number_drawn_elsewhere/counter_read_by_subscriber_bug"): HOP,
    ("forwarding_hops", "reordered_copy_further_variants/snapshot_plus_deltas_bug"): HOP,
    ("forwarding_hops", "resend_variants/monitor_in_other_service_bug"): HOP,
    ("forwarding_hops", "second_read_of_value/second_read_in_confirmation_bug"): HOP,
    ("forwarding_hops", "second_read_of_value/subscriber_rereads_bug"): HOP,
    ("forwarding_hops", "second_read_of_value/without_recoverability_bug"): HOP,
    ("forwarding_hops", "threshold_read_by_subscriber/threshold_read_by_subscriber_bug"): HOP,
}


def list_faulty_obligations(expected, verdicts):
    return [name for name, verdict in expected.items() if "/" in name and verdict in verdicts]


def iter_parameters(is_expected_to_fail):
    for directory in ("bugs", "cases"):
        for path in sorted((TEST_DIRECTORY / directory).rglob("*.yaml")):
            # A rewrite takes one document, and a model that is already proven shows nothing.
            if read_failure_reason(path) or "\n---\n" in path.read_text():
                continue
            if path.parent.name in LARGE_DIRECTORIES:
                continue
            name, expected = f"{path.parent.name}/{path.stem}", read_expected_verdicts(path)
            for group, (_, verdicts) in GROUPS.items():
                is_rewritten = REQUIRED_TEXTS.get(group, "") in path.read_text()
                is_selected = ((group, name) in EXPECTED_FAILURES) == is_expected_to_fail
                if is_selected and is_rewritten and list_faulty_obligations(expected, verdicts):
                    yield pytest.param(group, path, id=f"{group}-{name}")


def assert_not_proven(group, path):
    rewrites, verdicts = GROUPS[group]
    case = rewrite_case(path, rewrites.split())
    names = list_faulty_obligations(case.expected, verdicts)
    obligations = get_obligations(run_model(load_document(case.document), select=tuple(names)))
    for obligation in (obligations[name] for name in names):
        assert obligation.verdict != "proven", obligation.id
        assert obligation.cause != "fault" and "A fault prevented" not in obligation.reason


@pytest.mark.parametrize(("group", "path"), list(iter_parameters(is_expected_to_fail=False)))
def test_rewritten_fault_is_not_proven(group, path):
    assert_not_proven(group, path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See EXPECTED_FAILURES.")
@pytest.mark.parametrize(("group", "path"), list(iter_parameters(is_expected_to_fail=True)))
def test_fault_that_a_rewrite_hides_is_not_proven(group, path):
    assert_not_proven(group, path)
