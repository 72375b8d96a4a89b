"""The check with looked-up keys resolved searches further findings only for a fault of its own."""

from unittest import mock

import pytest

from retrycheck.slices import widths
from tests.support.models import REPOSITORY_ROOT, load_text
from tests.support.runs import InlineExecutor, get_obligations, run_model

PATH = REPOSITORY_ROOT / "tests/bugs/scenarios/key_from_mapping/guard_reset_bug.yaml"
NAME = "billing.on_event/idempotency"


@pytest.fixture(autouse=True)
def make_each_operation_wide():
    with mock.patch.object(widths, "_MAX_NARROW_IF_COUNT", -1):
        yield


def check_text(text):
    """Return the obligation, and whether each check of the resolved steps was a trial."""
    executor = InlineExecutor()
    report = run_model(load_text(text), select=(NAME,), executor=executor)
    resolved = (task for task in executor.tasks if "entry_0" not in task.slice.tables)
    return get_obligations(report)[NAME], [task.is_trial for task in resolved]


def test_fault_behind_a_mapping_gets_a_whole_check():
    obligation, trials = check_text(PATH.read_text())
    assert (obligation.verdict, trials) == ("unknown", [True, False])
    (blocker,) = obligation.blockers
    assert (blocker.verdict, blocker.cause) == ("disproven", None)


def test_proof_needs_only_the_trial():
    obligation, trials = check_text(
        PATH.read_text().replace("set: {status: new}", "set: {status: cancelled}")
    )
    assert (obligation.verdict, trials) == ("proven", [True])


def test_shared_fault_gets_no_whole_check():
    text = PATH.read_text().replace("set: {status: new}", "set: {status: cancelled}")
    obligation, trials = check_text(text.replace("- if: won", "- if: won or not won"))
    assert obligation.findings
    assert trials == [True]
    (blocker,) = obligation.blockers
    assert (blocker.verdict, blocker.cause) == ("disproven", None)


def test_known_finding_hides_no_fault_behind_a_mapping():
    call = "        - {call: mailer}\n        - match: input.kind"
    text = PATH.read_text().replace("        - match: input.kind", call)
    obligation, trials = check_text("externals: {mailer: {idempotency: none}}\n" + text)
    assert [each.target for each in obligation.findings] == ["mailer"]
    assert trials == [True, False]
    (blocker,) = obligation.blockers
    assert {each.target for each in blocker.findings} > {"mailer"}


def test_operation_with_an_acceptance_gets_no_trial():
    text = PATH.read_text().replace("set: {status: new}", "set: {status: cancelled}")
    entry = "accept: {requirement: race_freedom, target: billing.on_event, reason: Harmless.}"
    text = text.replace("- if: won", "- if: won or not won")
    obligation, trials = check_text(text.replace("on_event:\n", f"on_event:\n        {entry}\n"))
    assert obligation.findings
    assert set(trials) == {False}
