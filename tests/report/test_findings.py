"""Findings, `accept` and assumptions, in the report and in the gate."""

import json

import pytest
import yaml
from msgspec.structs import replace

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.build import render_fault_report
from retrycheck.report.reading import decode_report
from retrycheck.schema.options import RunOptions
from retrycheck.slices.results import create_unknown
from tests.support.reports import (
    FORMATS,
    NO_REQUIREMENTS,
    compare_reports,
    create_findings_document,
    edit_document,
    get_exit_code,
    render_document,
    write_report,
)
from tests.support.runs import InlineExecutor, get_obligations, render_model

MODEL = create_findings_document()
CHARGE = "services/billing/operations/charge"
KEYED_CHARGE = {"externals/psp/idempotency": "by_key", f"{CHARGE}/steps/0/key": "input.order_id"}

# The subscriber has no requirement, and does not absorb the publisher's repeats.
CASCADE = yaml.safe_load("""
topics:
  orders: &message {fields: {order_id: string}, identity: order_id}
  receipts: *message
externals:
  psp: {idempotency: none, once_per: step}
  mailer: {idempotency: none, once_per: step}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: [{publish: receipts, values: {order_id: input.order_id}}]
        requires: {idempotency: true, recoverability: false, race_freedom: false}
  mail:
    operations:
      send:
        subscribe: receipts
        steps: [{call: mailer}]
        requires: {idempotency: false, recoverability: false, race_freedom: false}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    mail.send: {delivery: at_most_once}
""")
SEND = "services/mail/operations/send"


def accept(*targets, **members):
    entry = {"requirement": "idempotency", "reason": "It is harmless."} | members
    return [entry | {"target": target} for target in targets]


def render_edit(edits, model=MODEL, **options):
    return render_document(edit_document(model, edits), **options)


def get_charge(report_json):
    return get_obligations(decode_report(report_json))["billing.charge/idempotency"]


def format_report(tmp_path, format_name, *reports):
    write_report(tmp_path / "output", *reports, options=["--format", format_name, "--verbose"])
    return (tmp_path / "output").read_text()


class EndingExecutor(InlineExecutor):
    """Ends the checks of `operation` for `cause`, after their findings if `keeps_findings`."""

    def __init__(self, cause, operation="billing.charge", *, keeps_findings=False):
        super().__init__()
        self._cause, self._operation, self._keeps_findings = cause, operation, keeps_findings

    async def run_check(self, task_key, task):
        result = await super().run_check(task_key, task)
        if task.slice.goal.operation != self._operation:
            return result
        if self._keeps_findings:
            return replace(result, incomplete_cause=self._cause)
        return create_unknown(self._cause, "It ended early.")


def test_report_has_each_finding_with_its_semantics():
    obligation = get_charge(render_document(MODEL))
    assert [(f.target, f.semantics, bool(f.missing_facts)) for f in obligation.findings] == [
        ("mailer", "must", False),
        ("psp", "must", False),
        ("receipts", "may", True),
    ]
    assert obligation.counterexample.segments == obligation.findings[0].segments


@pytest.mark.parametrize("format_name", FORMATS)
def test_every_format_shows_every_finding_and_each_entry_of_accept(tmp_path, format_name):
    entries = accept("mailer", reason="Spam is fine.") + accept("orders")
    text = format_report(tmp_path, format_name, render_edit({f"{CHARGE}/accept": entries}))
    assert "psp was called twice" in text
    assert "This may happen" in text
    assert "matches no finding" in text or '"unmatched_acceptances":[{' in text
    assert "Spam is fine." in text


@pytest.mark.parametrize("format_name", FORMATS)
def test_every_format_shows_what_a_proof_assumes(tmp_path, format_name):
    report_json = render_edit(
        {**KEYED_CHARGE, f"{CHARGE}/steps": [{"call": "psp", "key": "input.order_id"}]}
    )
    obligation = get_charge(report_json)
    assert obligation.verdict == "proven"
    assert all(dependency.is_assumed for dependency in obligation.dependencies)
    assert {"kept-keys", "outside-senders"} <= {item.code for item in obligation.assumptions}
    text = " ".join(format_report(tmp_path, format_name, report_json).split())
    assert "keep each key while a duplicate can arrive" in text
    assert "senders outside the model" in text


@pytest.mark.parametrize(
    ("entries", "expected_code"),
    [
        (accept("mailer"), 1),
        (accept("mailer", "psp"), 3),
        (accept("mailer", "psp", "receipts"), 0),
        (accept("mailer", "psp", "receipts", kind="duplicate-work"), 0),
        (accept("mailer", "psp", "receipts", kind="surplus-work"), 1),
    ],
)
def test_accepted_findings_keep_the_verdict_but_not_the_exit_code(entries, expected_code):
    report_json = render_edit({f"{CHARGE}/accept": entries})
    assert get_charge(report_json).verdict == "disproven"
    for format_name in FORMATS:
        assert get_exit_code(report_json, None, "--format", format_name) == expected_code
    unmatched = decode_report(report_json).unmatched_acceptances
    assert len(unmatched) == 3 * (entries[0].get("kind") == "surplus-work")


@pytest.mark.parametrize("cause", ["limit", "deadline"])
def test_no_entry_accepts_an_incomplete_check(cause):
    edits = {f"{CHARGE}/accept": accept("mailer", "psp", "receipts", "orders")}
    report_json = render_edit(edits, executor=EndingExecutor(cause, keeps_findings=True))
    assert get_exit_code(report_json) == 3
    assert decode_report(report_json).unmatched_acceptances == ()
    executor = EndingExecutor(cause, "mail.send", keeps_findings=True)
    edits = {f"{SEND}/accept": accept("mailer"), f"{CHARGE}/accept": accept("receipts")}
    assert get_exit_code(render_edit(edits, CASCADE, executor=executor)) == 3


@pytest.mark.parametrize(
    "edits", [{f"{SEND}/accept": accept("mailer")}, {f"{CHARGE}/accept": accept("receipts")}]
)
def test_either_end_accepts_a_finding_across_operations(edits):
    assert get_exit_code(render_document(CASCADE)) == 1
    report_json = render_edit(edits, CASCADE)
    (finding,) = get_charge(report_json).findings
    assert (finding.kind, finding.target, len(finding.segments)) == (
        "repeated-message",
        "receipts",
        2,
    )
    assert get_exit_code(report_json) == 0
    assert decode_report(report_json).unmatched_acceptances == ()


@pytest.mark.parametrize("is_accepted", [False, True])
def test_second_duplicating_subscriber_is_a_regression(is_accepted):
    base = edit_document(CASCADE, {f"{SEND}/accept": accept("mailer")} if is_accepted else {})
    edits = {
        "services/mail/operations/tip": {
            "subscribe": "receipts",
            "steps": [{"call": "psp"}],
            "requires": NO_REQUIREMENTS,
        },
        "runtime/operations/mail.tip": {"delivery": "at_most_once"},
    }
    base_json, report_json = render_document(base), render_edit(edits, base)
    change = compare_reports(base_json, report_json)["billing.charge/idempotency", "worse"]
    assert "operation mail.tip was added" in change.causes
    assert get_exit_code(report_json, base_json, "--allow-weakened") == 3
    assert get_exit_code(report_json) == 1


def test_accept_in_another_service_reaches_a_memoized_report():
    loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
    for entries, expected_code in ((accept("psp"), 1), (accept("mailer"), 0), (accept("psp"), 1)):
        document = edit_document(CASCADE, {f"{SEND}/accept": entries})
        loaded = loader.load({"model.yaml": json.dumps(document, indent=1).encode()})
        report = render_model(loaded, pipeline=pipeline, cache=cache)
        assert get_exit_code(report.join_chunks()) == expected_code


def test_change_names_only_the_new_finding_and_its_repair_is_better():
    fixed_json = render_edit(KEYED_CHARGE)
    broken_json = render_edit({"externals/psp/idempotency": "by_key"})
    (change,) = compare_reports(fixed_json, broken_json).values()
    assert (change.kind, change.is_disproof) == ("worse", True)
    assert [key.target for key in change.findings] == ["psp"]
    (change,) = compare_reports(broken_json, fixed_json).values()
    assert (change.kind, change.verdict, change.is_regression) == ("better", "disproven", False)


def test_possible_finding_that_becomes_certain_is_a_disproof_but_not_the_reverse():
    possible_json, certain_json = render_edit({"runtime": None}), render_document(MODEL)
    assert get_exit_code(certain_json, possible_json) == 1
    assert get_exit_code(possible_json, certain_json) == 0


def test_removing_or_narrowing_an_accept_passes_and_widening_it_does_not():
    narrow_json = render_edit({f"{CHARGE}/accept": accept("psp", kind="duplicate-work")})
    wide_json = render_edit({f"{CHARGE}/accept": accept("psp", reason="Reworded.")})
    assert get_exit_code(narrow_json, wide_json) == 0
    assert get_exit_code(render_document(MODEL), wide_json) == 0
    assert get_exit_code(wide_json, narrow_json) == 3


@pytest.mark.parametrize(
    ("base_cause", "cause", "is_edited", "expected_code"),
    [
        *((None, cause, True, 4) for cause in ("deadline", "fault", "cancelled")),
        ("deadline", None, True, 4),
        ("deadline", "deadline", True, 4),
        ("deadline", None, False, 0),
        ("deadline", "deadline", False, 0),
        ("limit", "limit", False, 0),
        ("limit", "limit", True, 3),
        ("unsupported_feature", "unsupported_feature", True, 3),
        (None, "limit", True, 3),
        ("limit", None, True, 1),
    ],
)
def test_exit_code_of_checks_that_ended_early(base_cause, cause, is_edited, expected_code):
    base_json = render_document(MODEL, executor=base_cause and EndingExecutor(base_cause))
    edits = {f"{CHARGE}/steps/0/values": {"id": "input.order_id"}} if is_edited else {}
    report_json = render_edit(edits, executor=cause and EndingExecutor(cause))
    for format_name in FORMATS:
        assert get_exit_code(report_json, base_json, "--format", format_name) == expected_code
    changes = compare_reports(base_json, report_json).values()
    assert any(change.is_regression for change in changes) == (expected_code in (1, 3))


def test_fault_of_a_dependency_is_no_regression_and_hides_no_own_finding():
    safe = edit_document(CASCADE, {"externals/mailer/idempotency": "read_only"})
    safe_json = render_document(safe)
    # A fault in the run of an unchanged model leaves nothing to compare.
    edited = edit_document(safe, {"services/mail/operations/send/steps/0/values": {"note": 1}})
    faulty_json = render_document(edited, executor=EndingExecutor("fault", "mail.send"))
    changes = compare_reports(safe_json, faulty_json)
    assert changes["billing.charge/idempotency", "incomplete"].causes == (
        "the check of mail.send/absorbs_duplicates ended early (fault)",
    )
    assert get_exit_code(faulty_json, safe_json) == 4
    steps = [*safe["services"]["billing"]["operations"]["charge"]["steps"], {"call": "psp"}]
    assert get_exit_code(render_edit({f"{CHARGE}/steps": steps}, safe), faulty_json) == 1


def test_report_of_a_crashed_run_is_never_compared():
    loaded = ModelLoader().load({"model.yaml": yaml.safe_dump(MODEL).encode()})
    fault_json = render_fault_report(loaded, RunOptions(), "It crashed.").join_chunks()
    report_json = render_document(MODEL)
    for pair in ((fault_json, report_json), (report_json, fault_json), (fault_json, fault_json)):
        assert {get_exit_code(*pair, "--format", name) for name in FORMATS} == {4}
        assert not any(change.is_regression for change in compare_reports(*pair).values())
