"""What an unknown advises settles a correct model, and hides no fault from a reviewer."""

import json
import re
from typing import get_args

import pytest

from retrycheck.cli.explain import build_catalogs
from retrycheck.lints.registry import ANALYSES
from retrycheck.premises.premises import PremiseKind
from retrycheck.report.formats.wording import iter_notes
from retrycheck.report.items import LABELS
from retrycheck.report.view import create_view
from retrycheck.schema.findings import BLOCKER_SET_KEY, CHAIN_KIND
from retrycheck.schema.verdicts import UnknownCause
from tests.support.advised_edits import apply_acceptances, apply_edits, check_text
from tests.support.bug_cases import BUG_DIRECTORY, read_failure_reason
from tests.support.construct_rewrites import add_dead_letters
from tests.support.models import read_expected_verdicts
from tests.support.random_slices import IS_LONG_MODE
from tests.support.reports import get_exit_code, render_files
from tests.support.rewrites import Case, parse_document

# The reasons of these correct models advise other steps or new names, which are no single edit.
# They are settled by the `accept` that the report prints.
ACCEPTED_MODELS = (
    "capture_fix claim_fix confirmation_mail_fix join_of_three_fix kind_that_nobody_sends_fix "
    "refund_through_other_external_fix sweeper_fix two_emails_fix two_entities_one_literal_fix "
    "two_step_saga_fix upsert_if_absent_fix webhook_without_charge_fix counted_unit_fix "
    "ready_row_fix"
)
FAULTY_DIRECTORIES = (
    "coarse_inbox_key copies_diverge duplicate_absorbed_by_receiver early_call_at_provider "
    "coarse_key_like_claim shared_row_read_back work_beside_ignored_miss"
)
ORDERED_MODEL = """
topics:
  moves: {fields: {event_id: string, parcel_id: string, address: string}, identity: event_id}
services:
  shop:
    tables:
      parcels: {key: parcel_id, columns: {address: string}, initial: present}
    operations:
      move:
        subscribe: moves
        steps: {update: parcels, key: input.parcel_id, set: {address: input.address}}
        requires: {ordering: {key: parcel_id}}
runtime:
  topics:
    moves: {ordering: {key: parcel_id}, publish_order: preserved}
  operations:
    shop.move:
      {delivery: until_acknowledged, pool: movers, routing: {key: parcel_id}, after_failure: block}
  pools:
    movers: {concurrency: 1, handoff: exclusive}
"""


def iter_correct_cases():
    for path in sorted(BUG_DIRECTORY.rglob("*_fix.yaml")):
        expected = "proven" if read_failure_reason(path) else "not_disproven"
        for name, verdict in read_expected_verdicts(path).items():
            if verdict == expected and "no_answer" not in path.parts:
                yield pytest.param(path, name, id=f"{path.parent.name}/{path.stem}-{name}")


def list_faulty_cases():
    return [
        (path, name)
        for path in sorted(BUG_DIRECTORY.rglob("*_bug.yaml"))
        if IS_LONG_MODE or path.parent.name in FAULTY_DIRECTORIES.split()
        if "false_alarm" not in path.stem and "no_answer" not in path.parts
        for name, verdict in read_expected_verdicts(path).items()
        if verdict in ("not_proven", "unknown") and "/" in name
    ]


@pytest.mark.parametrize(("path", "name"), list(iter_correct_cases()))
def test_advice_settles_a_correct_model(path, name):
    text = path.read_text()
    _, view, items = check_text(text, name)
    if path.stem in ACCEPTED_MODELS.split():
        assert items[0].label == "unknown"
        text = apply_acceptances(text, view, items)
        assert {item.label for item in check_text(text, name)[2]} == {"accepted"}
        return
    # An edit can move the question to a sender.
    for _ in range(2):
        if (obligation := items[0].obligation).verdict == "proven":
            break
        messages = " ".join(item.message for item in items)
        assert obligation.edits and all(edit.text in messages for edit in obligation.edits)
        assert "edit" in {note.label for item in items for note in iter_notes(view, item)}
        _, view, items = check_text(text := apply_edits(text, obligation), name)
    assert [item.label for item in items] == ["proven"], items[0].message


def test_only_a_trusted_edit_proves_a_faulty_model_and_the_gate_shows_it():
    edited_count = 0
    for path, name in list_faulty_cases():
        text = path.read_text()
        if not (obligation := check_text(text, name)[2][0].obligation).edits:
            continue
        edited_count += 1
        edited = apply_edits(text, obligation)
        if [item.label for item in check_text(edited, name)[2]] == ["proven"]:
            assert any(edit.is_trusted for edit in obligation.edits), path
            report, base = (render_files({"model.yaml": e.encode()}) for e in (edited, text))
            assert get_exit_code(report, base) or create_view(report, base).comparison.facts, path
    assert edited_count >= 20


def test_hazard_names_the_line_of_its_step():
    path = BUG_DIRECTORY / "false_alarms" / "same_steps_as_fault" / "view_log_fix.yaml"
    _, view, (item,) = check_text(path.read_text(), "app.open/race_freedom")
    lines, notes = path.read_text().splitlines(), dict(n[:2] for n in iter_notes(view, item))
    step, edit = (lines[int(re.search(r":(\d+):", notes[n])[1]) - 1] for n in ("step", "edit"))
    assert "insert: views" in step and "update: messages" in edit


@pytest.mark.parametrize("construct", ["durable", "dead_letters"])
def test_fact_that_a_construct_ignores_is_not_requested(construct):
    document = parse_document(ORDERED_MODEL)
    operation = document["services"]["shop"]["operations"]["move"]
    assert check_text(ORDERED_MODEL, "shop.move/ordering")[2][0].label == "proven"
    if construct == "durable":
        operation["durable"] = True
    else:
        add_dead_letters(Case(document, {}))
    _, view, items = check_text(json.dumps(document), "shop.move/ordering")
    notes = [note for item in items for note in iter_notes(view, item)]
    assert any(f"Under `{construct}`" in note.text for note in notes)
    assert "fix" in {note.label for note in notes}
    assert not [line for note in notes for line in note.yaml_lines if "routing" in line]


def iter_literals(type_):
    for argument in get_args(type_):
        yield from [argument] if isinstance(argument, str) else iter_literals(argument)


def test_explain_knows_each_code_of_a_report():
    catalogs = build_catalogs()
    lints = {lint.code for analysis in ANALYSES for lint in analysis.lints}
    # That lint only collects facts, and never fails.
    assert lints - {"early-request"} == catalogs["lint"].keys()
    codes = {*iter_literals(PremiseKind), *get_args(UnknownCause), CHAIN_KIND, BLOCKER_SET_KEY.kind}
    codes.update(LABELS, ["rollout"])
    assert codes <= {code for catalog in catalogs.values() for code in catalog}
