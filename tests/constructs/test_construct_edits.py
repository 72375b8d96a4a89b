"""Edits of models with constructs: a warm loader, the gate, rollouts and components."""

import json
import random
from pathlib import Path

import pytest
import yaml

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.schema.pending import changes_procedures, extract_procedures, scan_names
from retrycheck.service.planner.ownership import list_foreign_edits
from tests.model.test_fuzz import KEYS, VALUES, list_positions
from tests.service.test_ownership import parse_parts
from tests.support.model_texts import get_codes, load_files, load_or_diagnose
from tests.support.random_slices import list_seed_batches
from tests.support.reports import get_exit_code, render_files
from tests.support.runs import get_obligations, get_verdicts, run_command, run_model

CASES_DIRECTORY = Path(__file__).with_name("cases")
TOPICS = """\
topics:
  orders:
    fields: {event_id: string, order_id: string}
    identity: event_id
    messages: {placed: {amount: int}, paid: {}}
  receipts: {fields: {receipt_id: string}, identity: receipt_id}
  dead_receipts: {fields: {receipt_id: string}, identity: receipt_id}
externals:
  psp: {idempotency: by_key, once_per: step}
  mailer: {idempotency: by_key, once_per: step}
"""
PROCEDURES = """\
procedures:
  charge:
    parameters: {charge_key: value}
    steps: {use: send_charge, arguments: {request_key: charge_key}}
  send_charge:
    parameters: {request_key: value}
    steps:
      - {call: psp, key: request_key}
      - {publish: receipts, values: {receipt_id: request_key}}
"""
BILLING = """\
services:
  billing:
    owner: payments
    operations:
      charge:
        subscribe: {topic: orders, messages: placed}
        steps:
          - {use: charge, arguments: {charge_key: input.event_id}}
runtime: {operations: {billing.charge: {delivery: at_least_once}}}
"""
MAIL = """\
services:
  mail:
    operations:
      send: {subscribe: {topic: receipts}, steps: {call: mailer, key: input.receipt_id}}
      send_late: {subscribe: dead_receipts, steps: {call: mailer, key: input.receipt_id}}
runtime:
  operations:
    mail.send: {delivery: until_acknowledged}
    mail.send_late: {delivery: at_least_once}
"""
FILES = {
    "topics.yaml": TOPICS,
    "library.yaml": PROCEDURES,
    "billing.yaml": BILLING,
    "mail.yaml": MAIL,
}
AUDIT = "services: {audit: {operations: {log: {subscribe: dead_receipts, steps: []}}}}"
SHOP = """\
services:
  shop:
    operations:
      pay:
        request: {fields: {id: string}, identity: id}
        steps: {publish: orders, message: paid, values: {event_id: input.id, order_id: input.id}}
"""
EDITS = {
    "inner_procedure": ("library.yaml", ", key: request_key}\n      - {pub", "}\n      - {pub"),
    "target_of_procedure": ("library.yaml", "call: psp", "call: mailer"),
    "position_of_procedure": ("library.yaml", "procedures:\n", "\nprocedures:\n"),
    "field_of_type": ("topics.yaml", "paid: {}", "paid: {fee: {optional: int}}"),
    "further_type": ("topics.yaml", "messages: {", "messages: {lost: {}, "),
    "derived_value": ("billing.yaml", "input.event_id}", "'derive(receipt, input.event_id)'}"),
    "batch": ("mail.yaml", "send: {subscribe: {", "send: {subscribe: {batch: true, "),
    "dead_letters": (
        "mail.yaml",
        "receipts}, steps",
        "receipts, dead_letters: dead_receipts}, steps",
    ),
    "other_subscriber": ("audit.yaml", "", AUDIT),
    "publisher": ("shop.yaml", "", SHOP),
}


def apply_edits(*edits):
    files = dict(FILES)
    for name, old, new in edits:
        assert old in files.get(name, "")
        files[name] = files.get(name, "").replace(old, new)
    return {name: text.encode() for name, text in files.items()}


@pytest.mark.parametrize("seeds", list_seed_batches(2, batch_size=1), ids=str)
def test_warm_loader_and_pipeline_agree_with_new_ones(seeds):
    rng = random.Random(seeds[0])
    loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
    for index in range(60):
        files = apply_edits(*rng.sample(list(EDITS.values()), rng.randrange(5)))
        warm, cold = (each.load(files) for each in (loader, ModelLoader()))
        assert warm == cold
        if index < 12:
            expected = get_verdicts(run_model(cold))
            assert get_verdicts(run_model(warm, pipeline=pipeline, cache=cache)) == expected


def test_edit_of_a_procedure_relinks_its_users_and_no_others():
    loader = ModelLoader()
    base, edit = (loader.load(apply_edits(*e)) for e in ([], [EDITS["inner_procedure"]]))
    assert edit.model.services["mail"] is base.model.services["mail"]
    assert get_verdicts(run_model(base))["billing.charge/idempotency"] == "proven"
    obligation = get_obligations(run_model(edit))["billing.charge/idempotency"]
    step = obligation.findings[0].segments[0].violation.step
    location = obligation.step_locations[f"{step.operation}#{step.index}"]
    positions = [(each.file, each.line) for each in (location, *location.uses)]
    assert positions == [("library.yaml", 8), ("library.yaml", 4), ("billing.yaml", 8)]


def test_derived_value_widens_the_subscribers_and_an_unrelated_edit_keeps_them():
    loader, derived = ModelLoader(), EDITS["derived_value"]
    base = loader.load(apply_edits(derived)).model
    assert base.get_operation("mail.send").input.identity == ("receipt_id", "receipt_id~1")
    edit = loader.load(apply_edits(derived, EDITS["other_subscriber"])).model
    assert edit.services["mail"] is base.services["mail"] and edit.topics is base.topics


def test_hash_covers_the_constructs_and_not_their_layout():
    def compute_hash(*edits):
        return ModelLoader().load(apply_edits(*edits)).model.content_hash

    hashes = {compute_hash(edit) for edit in EDITS.values()}
    assert len(hashes | {compute_hash()}) == len(EDITS)
    assert compute_hash(("billing.yaml", "owner: payments", "tier: gold")) == compute_hash()


def test_copies_may_declare_different_types_and_equal_procedures():
    copy = TOPICS.replace("placed: {amount: int}, paid: {}", "refunded: {reason: string}")
    respelled = PROCEDURES.replace(
        "{call: psp, key: request_key}", "{key: [request_key], call: psp}"
    )
    model = load_files(FILES | {"copy.yaml": copy, "library_copy.yaml": respelled}).model
    assert model.topics["orders"].fields["message"].literals == ("paid", "placed", "refunded")
    partial = TOPICS.replace("placed: {amount: int}", "placed: {}")
    assert get_codes(FILES | {"copy.yaml": partial}) == ["duplicate-key"]


def test_second_use_of_a_faulty_procedure_fails_the_gate():
    faulty, use = EDITS["inner_procedure"], BILLING.splitlines(keepends=True)[7]
    base, moved, repeated = (
        render_files(apply_edits(faulty, *edits))
        for edits in ([], [EDITS["position_of_procedure"]], [("billing.yaml", use, use * 2)])
    )
    assert (get_exit_code(moved, base), get_exit_code(repeated, base)) == (0, 1)


@pytest.mark.parametrize(
    ("case", "old", "new", "expected_code"),
    [
        ("procedures_fix", "is_first, then: {use", "is_first == true, then: {use", 0),
        ("procedures_fix", "key: message_id,", "key: 'derive(top_up, message_id)',", 1),
        (
            "message_types_fix",
            "      cancel: {list",
            "      hold: {note: string}\n      cancel: {list",
            0,
        ),
        (
            "workflow_fix",
            "{call: carrier, key: input.order_id}",
            "{call: carrier, key: [a, input.order_id]}",
            1,
        ),
        ("workflow_fix", "30s", "60s", 0),
        ("unique_index_fix", "{by_order: order_id}", "{by_order: [order_id]}", 0),
        ("batch_fix", "batch: true", "batch: false", 0),
    ],
)
def test_gate_and_rollout_judge_an_edit(case, old, new, expected_code, tmp_path):
    text = (CASES_DIRECTORY / f"{case}.yaml").read_text()
    assert text.count(old) == 1
    (tmp_path / "base.yaml").write_text(text)
    (tmp_path / "edit.yaml").write_text(text.replace(old, new))
    arguments = ("edit.yaml", "--base", "base.yaml", "--jobs=1", "--no-cache")
    result = run_command("check", *arguments, cwd=tmp_path)
    assert result.returncode == expected_code, result.stdout + result.stderr


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("procedures: {charge: {parameters: {extra: value}}}", "`procedures.charge` is incomplete"),
        ("services: {billing: {tier: bronze}}", "`services.billing.tier`"),
        ("services: {mail: {operations: {send: {subscribe: {batch: true}}}}}", "is incomplete"),
        (TOPICS.replace("paid: {}", "paid: {}, lost: {}"), "`messages.lost`"),
        ("runtime: {externals: {psp: {late_calls: excluded}}}", "psp"),
    ],
)
def test_component_cannot_change_the_constructs_of_others(text, message):
    """Only a procedure of a third component calls `psp`."""
    others = [
        *parse_parts("library", [PROCEDURES]),
        *parse_parts("billing", [TOPICS, BILLING, MAIL, SHOP]),
    ]
    diagnostics = list_foreign_edits("own/", [*others, *parse_parts("own", [text])], [])
    assert any(message in diagnostic.message for diagnostic in diagnostics), diagnostics


@pytest.mark.parametrize(("name", "has_bank"), [("charge", False), ("*alias", True)])
def test_pending_component_has_the_targets_of_the_procedures_that_it_uses(name, has_bank):
    first, second = PROCEDURES.split("  send_charge:\n")
    unused = "procedures: {transfer: {steps: {call: bank}}}"
    files = (first, f"procedures:\n  send_charge:\n{second}{MAIL}", unused)
    text = BILLING.replace("use: charge", f"use: {name}")
    targets = scan_names([text], [], map(extract_procedures, files)).targets
    assert ({"psp", "receipts"} <= targets, "bank" in targets) == (True, has_bank)


def test_pending_component_that_changes_procedures_can_affect_any_check():
    assert not changes_procedures([PROCEDURES, BILLING, "{"], [PROCEDURES, BILLING])
    assert changes_procedures([PROCEDURES.replace("psp", "bank")], [PROCEDURES])


@pytest.mark.parametrize("seeds", list_seed_batches(2, batch_size=1), ids=str)
def test_mutated_cases_give_a_model_or_diagnostics_in_a_warm_and_a_new_loader(seeds):
    rng, loader = random.Random(seeds[0]), ModelLoader()
    texts = [
        path.read_text().replace("\n---\n", "\n") for path in sorted(CASES_DIRECTORY.iterdir())
    ]
    documents = [json.dumps(yaml.safe_load(text)) for text in texts]
    keys = [*KEYS, "messages", "dead_letters", "transactional", "batch", "parameters", "topic"]
    for _ in range(400):
        document, donor = map(json.loads, rng.choices(documents, k=2))
        for _ in range(rng.randint(1, 2)):
            container, key = rng.choice(list_positions(document))
            source, source_key = rng.choice(list_positions(rng.choice([document, donor])))
            value = json.loads(json.dumps(rng.choice([source[source_key], rng.choice(VALUES)])))
            if (action := rng.random()) < 0.2 and container is not document:
                del container[key]
            elif action < 0.5 and isinstance(container, dict):
                container[rng.choice([str(source_key), rng.choice(keys)])] = value
            else:
                container[key] = value
        files = {
            f"{name}.json": json.dumps({name: item}).encode() for name, item in document.items()
        }
        assert load_or_diagnose(loader, files) == load_or_diagnose(ModelLoader(), files)
