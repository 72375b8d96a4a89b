import json
import random

import pytest
import yaml

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.pipeline.snapshots import decode_pipeline, encode_pipeline
from retrycheck.planner.intent import planner
from retrycheck.report.reading import LazyReport
from tests.support.intent_models import (
    BY_ORDER,
    CALL,
    CHARGE,
    FLOW,
    PER_STEP,
    build_files,
    create_publisher,
    create_service,
)
from tests.support.reports import FORMATS, get_exit_code, render_files, write_report
from tests.support.runs import render_model, run_command

RETENTION = {"externals/psp/retention": "24h", "topics/orders/identity": "order_id"}
WINDOW = "runtime/operations/billing.charge/retry_window"
BY_ACTION = {
    "externals/psp/once_per": "[order_id, action]",
    CALL: "{call: psp, key: [charge, input.order_id], values: {action: charge}}",
}
BY_EVENT = {"externals/psp/once_per": "event_id"}
DISPROVEN = "disproven"
# The edits, and `DISPROVEN`, the cause of an unknown or `None` for a proof.
CASES = {
    "one key": ([BY_ORDER], None),
    "one key in two services": (
        [BY_ORDER, create_service("{call: psp, key: input.order_id}")],
        None,
    ),
    "name from values": (
        [BY_ORDER, create_service("{call: psp, key: input.id, values: {order_id: input.id}}")],
        None,
    ),
    "name from counts": (
        [BY_ORDER, create_service("{call: psp, key: input.id, counts: {psp: input.id}}")],
        None,
    ),
    "key through let": (
        [BY_ORDER, create_service("[{let: {k: input.order_id}}, {call: psp, key: k}]")],
        None,
    ),
    "optional name behind its test": (
        [
            BY_ORDER,
            create_service(
                "{if: input.note != null, "
                "then: {call: psp, key: input.note, counts: {psp: input.note}}}"
            ),
        ],
        None,
    ),
    "other literals with other keys": (
        [BY_ACTION, create_service("{call: psp, key: input.order_id, values: {action: refund}}")],
        None,
    ),
    "identity determines the key": ([BY_EVENT], None),
    "no call": ([BY_ORDER, {f"{CHARGE}/steps": "[]"}], None),
    "publisher without null": ([BY_ORDER, create_publisher("input.order_id")], None),
    "window within retention": ([BY_ORDER, RETENTION, {WINDOW: "1h"}], None),
    "absent window": ([BY_ORDER, RETENTION], "absent_facts"),
    "publisher with null": ([BY_ORDER, create_publisher("input.note")], DISPROVEN),
    "publisher outlasts the window": (
        [BY_ORDER, RETENTION, {WINDOW: "1h"}, create_publisher("input.id")],
        "unconfirmed",
    ),
    "key of the event": ([BY_ORDER, {f"{CALL}/key": "input.event_id"}], DISPROVEN),
    "further key part": (
        [BY_ORDER, {f"{CALL}/key": "[input.order_id, input.amount]"}],
        DISPROVEN,
    ),
    "generated key": ([BY_ORDER, {f"{CALL}/key": "fresh()"}], DISPROVEN),
    "no key": ([BY_ORDER, {f"{CALL}/key": None}], DISPROVEN),
    "no deduplication": ([BY_ORDER, {"externals/psp/idempotency": "none"}], DISPROVEN),
    "two prefixes": (
        [BY_ORDER, create_service("{call: psp, key: [a, input.order_id]}")],
        DISPROVEN,
    ),
    "bookkeeping call with another key": (
        [BY_ORDER, create_service("{call: psp, key: input.id, bookkeeping: true}")],
        DISPROVEN,
    ),
    "one literal with two keys": (
        [BY_ACTION, create_service("{call: psp, key: input.order_id, values: {action: charge}}")],
        DISPROVEN,
    ),
    "key that one path leaves null": (
        [
            BY_ORDER,
            create_service(
                "[{if: input.id == x, then: {let: {k: input.order_id}}}, {call: psp, key: k}]"
            ),
        ],
        DISPROVEN,
    ),
    "sender may break identity": ([BY_EVENT, create_publisher("fresh()")], DISPROVEN),
    "window beyond retention": ([BY_ORDER, RETENTION, {WINDOW: "24h"}], DISPROVEN),
    "second input after retention": (
        [BY_ORDER, RETENTION, {WINDOW: "1h", "topics/orders/identity": "event_id"}],
        DISPROVEN,
    ),
    "second operation after retention": (
        [BY_ORDER, RETENTION, {WINDOW: "1h"}, create_service("{call: psp, key: input.order_id}")],
        DISPROVEN,
    ),
}


def find_obligation(*edits, name="psp/once_per", **options):
    return LazyReport(render_files(build_files(*edits), **options)).obligations.get(name)


@pytest.mark.parametrize("name", CASES)
def test_rule_proves_only_one_kept_key(name):
    edits, cause = CASES[name]
    obligation = find_obligation(*edits, select=("psp/*",))
    expected = {None: ("proven", None), DISPROVEN: (DISPROVEN, None)}.get(cause, ("unknown", cause))
    assert (obligation.verdict, obligation.cause) == expected


def test_proof_lists_its_window():
    (fact,) = find_obligation(*CASES["window within retention"][0]).consumed_facts
    assert fact.path == ("operations", "billing.charge", "retry_window")


@pytest.mark.parametrize(
    ("edit", "text"),
    [
        ({"externals/psp/once_per": "invoice"}, "has no invoice"),
        ({f"{CALL}/counts": "{psp: fresh()}"}, "generates anew"),
        ({"topics/orders/fields/order_id": "{optional: string}"}, "can be null"),
    ],
)
def test_call_without_a_stable_name_is_a_finding_at_its_line(edit, text):
    obligation = find_obligation(BY_ORDER, edit)
    (finding,) = obligation.findings
    assert (obligation.verdict, finding.kind) == ("unknown", "unnamed-effect")
    assert text in finding.reason and finding.question.location.file == "billing.yaml"


@pytest.mark.parametrize(
    "edit",
    [
        PER_STEP,
        FLOW,
        {f"{CALL}/bookkeeping": "true"},
        {"externals/psp/idempotency": "overwrite"},
        {"externals/psp/idempotency": "read_only"},
    ],
)
def test_external_without_a_question_has_no_obligation(edit):
    assert find_obligation(edit) is None


def test_each_written_call_is_asked_once_and_the_suggestion_answers():
    loop = {
        "topics/orders/fields/parts": "{list_of: string}",
        f"{CHARGE}/steps": "{for_each: input.parts, steps: {call: psp, key: input.order_id}}",
    }
    edits = (loop, create_service("{call: psp, key: input.order_id}"))
    findings = find_obligation(*edits).findings
    assert [finding.target for finding in findings] == ["billing.charge", "shop.pay"]
    suggestion = "\n".join(findings[0].question.yaml_lines)
    pasted = {"pasted.yaml": suggestion.replace("ENTITY", "order_id").encode()}
    report = LazyReport(render_files(build_files(*edits) | pasted))
    assert report.obligations["psp/once_per"].verdict == "proven"


def test_flow_names_each_uncounted_call_and_lists_its_roots():
    edits = (FLOW, create_publisher("input.order_id"), create_service("{call: psp}", "other"))
    obligation = find_obligation(*edits, name="sale/invariants")
    assert [(f.kind, f.target) for f in obligation.findings] == [("uncounted-call", "other.pay")]
    assert obligation.check_cause == "unsupported_feature"
    assert obligation.intent.roots == ("request other.pay", "request shop.pay")
    assert obligation.intent.closed_inputs == ("topic orders",)


@pytest.mark.parametrize(
    ("entry", "exit_code", "unmatched_count"),
    [
        ("{reason: Checked daily.}", 0, 0),
        (
            "{requirement: once_per, target: billing.charge, kind: undeclared-effect, reason: r}",
            0,
            0,
        ),
        ("{target: shop.pay, reason: r}", 3, 1),
        ("{kind: unnamed-effect, reason: r}", 3, 1),
    ],
)
def test_accept_covers_the_findings_that_it_names(entry, exit_code, unmatched_count):
    content = render_files(build_files({"externals/psp/accept": entry}), select=("psp/*",))
    assert get_exit_code(content) == exit_code
    assert len(LazyReport(content).unmatched_acceptances) == unmatched_count


@pytest.mark.parametrize("format_name", FORMATS)
def test_each_format_shows_the_question(tmp_path, format_name):
    content = render_files(build_files(), select=("psp/*",))
    assert write_report(tmp_path / "report", content, options=("--format", format_name)) == 3
    text = (tmp_path / "report").read_text()
    assert "once_per: ENTITY" in text and "such as order_id" in text and "billing.yaml" in text


def test_proof_lists_once_per_step(tmp_path):
    write_report(tmp_path / "report.txt", render_files(build_files(PER_STEP)))
    assert "trusts: `once_per: step` on external psp" in (tmp_path / "report.txt").read_text()


def test_audit_and_replay_cover_the_new_obligations(tmp_path):
    model, report = tmp_path / "model", tmp_path / "report.json"
    model.mkdir()
    edits = (BY_ORDER, {"externals/sms": "{idempotency: by_key}"}, create_service("{call: sms}"))
    for name, content in build_files(*edits).items():
        (model / name).write_bytes(content)
    run_command("check", model, "--select=*/once_per", "--jobs=1", "--output", report)
    assert run_command("replay", report, model).returncode == 0
    assert "1 of 1 proofs confirmed" in run_command("audit", report, model, "--jobs=1").stdout
    forged = json.loads(report.read_text())
    forged["obligations"][1]["verdict"] = "proven"
    report.write_text(json.dumps(forged))
    result = run_command("audit", report, model, "--jobs=1")
    assert result.returncode == 1 and "refuted   sms/once_per" in result.stdout
    assert "Fix: Add `once_per`" in run_command("explain", "undeclared-effect").stdout


@pytest.mark.parametrize("uses_snapshots", [False, True])
def test_warm_pipeline_gives_the_report_of_a_new_one(uses_snapshots):
    variants = [edits for edits, _ in CASES.values()]
    variants += [[], [PER_STEP], [FLOW], [FLOW, create_publisher("input.id")]]
    variants += [[{"externals/psp/accept": "{reason: r}"}], [create_service("{call: psp}")]]
    rng, loader, pipeline, cache = random.Random(7), ModelLoader(), Pipeline(), MemoryCache()
    options = {"cache": cache, "select": ("psp/*", "sale/*")}
    for edits in rng.choices(variants, k=120):
        files = {
            name: b"\n" * rng.randrange(2) + text for name, text in build_files(*edits).items()
        }
        loaded = loader.load(files)
        if uses_snapshots and pipeline.latest_plan is not None:
            pipeline = decode_pipeline(encode_pipeline(pipeline), loaded)
            assert pipeline.latest_plan is not None
        warm = render_model(loaded, pipeline=pipeline, **options)
        assert (
            warm.join_chunks() == render_model(ModelLoader().load(files), **options).join_chunks()
        )


def test_edit_decides_only_the_obligations_that_it_reaches(monkeypatch):
    decided, decide_goal = [], planner.decide_goal
    monkeypatch.setattr(
        planner,
        "decide_goal",
        lambda view, goal: decided.append(goal.id) or decide_goal(view, goal),
    )
    loader, pipeline = ModelLoader(), Pipeline()
    for key in ("input.id", "input.order_id"):
        decided.clear()
        mailer = create_service(
            yaml.safe_dump({"call": "sms", "key": key}, default_flow_style=True)
        )
        files = build_files(BY_ORDER, {"externals/sms": "{idempotency: by_key}"}, mailer)
        render_model(loader.load(files), pipeline=pipeline, select=("*/once_per",))
    assert decided == ["sms/once_per"]
    decided.clear()
    mailer = create_service("{call: sms, key: input.id}")
    files = build_files(BY_ORDER, {"externals/sms": "{idempotency: by_key}"}, mailer)
    undone = render_model(loader.load(files), pipeline=pipeline, select=("*/once_per",))
    assert decided == []
    assert undone == render_model(loader.load(files), select=("*/once_per",))
