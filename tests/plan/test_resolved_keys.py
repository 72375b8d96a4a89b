"""The check with looked-up keys resolved reports its own findings, also for a wide slice."""

from unittest import mock

import pytest

from retrycheck.slices import widths
from tests.support.models import REPOSITORY_ROOT, load_text
from tests.support.runs import get_obligations, run_model

PATH = REPOSITORY_ROOT / "tests/bugs/scenarios/key_from_mapping/guard_reset_bug.yaml"
NAME = "billing.on_event/idempotency"


@pytest.fixture(autouse=True)
def make_each_operation_wide():
    with mock.patch.object(widths, "_MAX_NARROW_IF_COUNT", -1):
        yield


def check_text(text):
    return get_obligations(run_model(load_text(text), select=(NAME,)))[NAME]


def test_fault_behind_a_mapping_blocks_the_proof():
    obligation = check_text(PATH.read_text())
    assert obligation.verdict == "unknown"
    (blocker,) = obligation.blockers
    assert (blocker.verdict, blocker.cause) == ("disproven", None)


def test_repair_behind_a_mapping_is_proven():
    text = PATH.read_text().replace("set: {status: new}", "set: {status: cancelled}")
    assert check_text(text).verdict == "proven"


def test_known_finding_hides_no_fault_behind_a_mapping():
    call = "        - {call: mailer}\n        - match: input.kind"
    text = PATH.read_text().replace("        - match: input.kind", call)
    obligation = check_text("externals: {mailer: {idempotency: none}}\n" + text)
    assert [each.target for each in obligation.findings] == ["mailer"]
    (blocker,) = obligation.blockers
    assert {each.target for each in blocker.findings} > {"mailer"}
