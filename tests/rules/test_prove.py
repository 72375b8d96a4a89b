"""Rules on the corpus and on the generated company, their reasons, and their limits."""

import os
import subprocess
import sys

import pytest
from msgspec.structs import replace

from benchmarks.company import generate_company
from benchmarks.company.wide.services import generate_wide_model
from benchmarks.rule_coverage import iter_slices
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.relations.index import ModelIndex
from retrycheck.rules.prove import (
    apply_rules,
    prove_by_rule,
)
from retrycheck.slices.results import RuleProof
from tests.rules.cases import (
    ANNOUNCE,
    CHARGE,
    CHECK_THEN_INSERT,
    INCREMENT,
    PAY,
    build_case_slice,
    wrap_in_inbox,
    wrap_in_lock,
    wrap_in_transaction,
)
from tests.rules.patterns import CONNECTED, CREATE_HOLD, EMPTY_HOLDS, INSERT_HOLD, REOPEN, RESUMABLE
from tests.support.models import CORPUS_PATHS, REPOSITORY_ROOT, load_path, read_expected_verdicts
from tests.support.random_proofs import RULE_METHODS, find_proof
from tests.support.rule_oracle import find_proof_error, is_violated, search_slice

IDEMPOTENT = {"idempotency": True}
CASE_PATHS = sorted((REPOSITORY_ROOT / "tests/cases/rules").glob("*.yaml"))


@pytest.mark.parametrize("path", CORPUS_PATHS, ids=lambda path: path.stem)
def test_search_confirms_each_proof_in_corpus(path):
    slices = list(iter_slices(ModelIndex(load_path(path).model)))
    assert slices
    for slice_ in slices:
        if (proof := prove_by_rule(slice_)) is not None:
            assert find_proof_error(slice_, proof) == (None, True), slice_.goal


@pytest.mark.parametrize("path", CASE_PATHS, ids=lambda path: path.stem)
@pytest.mark.parametrize("method", RULE_METHODS, ids=["paths", "joined", "all_joined"])
def test_search_confirms_each_proof_in_case(path, method):
    slices = list(iter_slices(ModelIndex(load_path(path).model)))
    assert slices
    for slice_ in slices:
        if (proof := find_proof(method, slice_)) is not None:
            assert find_proof_error(slice_, proof) == (None, True), slice_.goal


def test_rules_prove_most_of_company_and_no_seeded_bug():
    company = generate_company(seed=7, scale=0.1, wide_share=0)
    proofs = {
        f"{each.goal.operation}/{each.goal.property}": prove_by_rule(each)
        for each in iter_slices(ModelIndex(ModelLoader().load(company.files).model))
        if each.goal.property in each.operation.requirements
    }
    assert company.seeded_bugs
    # A bug in a receiver of a repeat shows only in the dependencies.
    assert [n for n in company.seeded_bugs if proofs[n] and not proofs[n].repeats] == []
    assert sum(proof is not None for proof in proofs.values()) > 0.85 * len(proofs)


PRINT_PROOFS = """
import sys
from benchmarks.rule_coverage import *
company = generate_company(1, 0.1, wide_share=0)
slices = list(iter_slices(ModelIndex(ModelLoader().load(company.files).model)))
print(sorted(repr((s.goal, apply_rules(s))) for s in slices[:: int(sys.argv[1])]))
"""


def test_proofs_depend_on_neither_hash_seed_nor_earlier_goals():
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", PRINT_PROOFS, direction],
            cwd=REPOSITORY_ROOT,
            env=os.environ | {"PYTHONHASHSEED": str(seed)},
        )
        for seed, direction in enumerate(["1", "-1", "1", "-1"])
    }
    assert len(outputs) == 1


@pytest.mark.parametrize(
    ("requirement", "steps", "expected_text"),
    [
        (IDEMPOTENT, wrap_in_inbox(INCREMENT), "row of inbox for [own, input.id]"),
        (IDEMPOTENT, CHARGE, "psp deduplicates on input.id"),
        (IDEMPOTENT, PAY, "orders.status for input.key"),
        (
            {"serialization": {"key": "key"}},
            wrap_in_lock(wrap_in_transaction(CHECK_THEN_INSERT)),
            "lock order for input.key",
        ),
    ],
)
def test_reason_is_one_sentence_that_names_guard(requirement, steps, expected_text):
    reason = prove_by_rule(build_case_slice(requirement, steps)).reason
    assert expected_text in reason
    assert reason.endswith(".") and ". " not in reason


def test_table_of_outside_writer_starts_with_any_content():
    peer = f"{{read: holds, key: input.key, as: h}}, {{if: exists(h), then: [{REOPEN}]}}"
    tables, others = {"holds": {"initial": "absent"}}, {"hold": CREATE_HOLD}
    slice_ = build_case_slice(IDEMPOTENT, PAY, peer, tables=tables, others=others)
    assert slice_.foreign_written_tables == ("holds",)
    assert prove_by_rule(slice_) is None
    assert is_violated(slice_)


def test_two_commits_are_proven_with_more_inputs_than_concurrency():
    second = wrap_in_inbox(ANNOUNCE).replace("own", "second").replace("is_new", "is_second")
    steps = f"{wrap_in_inbox(INCREMENT)}, {second}"
    slice_ = build_case_slice(IDEMPOTENT, steps, bounds={"inputs": 3, "redeliveries": 0})
    assert find_proof_error(slice_, prove_by_rule(slice_)) == (None, True)


def test_no_proof_when_no_scenario_returns():
    steps = "{read: holds, key: input.key, as: a}, {read: holds, key: input.id, as: b},"
    steps += f"{{if: exists(a) and not exists(b), then: [{CHARGE}], else: [{{fail: invalid}}]}}"
    assert prove_by_rule(build_case_slice({"recoverability": "resumable"}, steps)) is None


def test_no_proof_when_guarded_transaction_inserts_one_key_twice():
    steps = wrap_in_inbox(f"{INSERT_HOLD}, {INSERT_HOLD}")
    slice_ = build_case_slice(RESUMABLE, steps, tables=EMPTY_HOLDS)
    assert prove_by_rule(slice_) is None
    assert search_slice(slice_).verdict != "proven"


def test_cached_analysis_follows_tables_and_externals():
    slice_ = build_case_slice(IDEMPOTENT, f"{CHARGE}, {wrap_in_inbox(INCREMENT)}")
    tables = slice_.tables | {"inbox": replace(slice_.tables["inbox"], unique=False)}
    externals = {"psp": replace(slice_.externals["psp"], idempotency="none")}
    assert prove_by_rule(slice_) is not None
    assert prove_by_rule(replace(slice_, tables=tables)) is None
    assert prove_by_rule(replace(slice_, externals=externals)) is None


@pytest.mark.parametrize("name", ["optional_steps", "recovery_points", "state_machine"])
@pytest.mark.parametrize("method", RULE_METHODS[:2])
def test_paths_prove_staged_handler(name, method):
    path = REPOSITORY_ROOT / f"tests/cases/rules/{name}.yaml"
    for obligation in read_expected_verdicts(path):
        slice_ = build_requirement_slice(load_path(path).model, obligation)
        assert isinstance(method(slice_), RuleProof), obligation


def build_optional_steps(step, count):
    read = "{{read: settings, key: name_{0}, as: s{0}}}, {{if: s{0}.enabled, then: [{1}]}}"
    return ", ".join(read.format(index, step) for index in range(count))


def test_branches_in_transaction_are_joined():
    slice_ = build_case_slice(IDEMPOTENT, wrap_in_inbox(build_optional_steps(INCREMENT, 40)))
    assert prove_by_rule(slice_).rule == "guarded-work"


def test_branches_with_single_statements_are_joined():
    insert = "{insert: holds, key: input.id, on_conflict: ignore}"
    slice_ = build_case_slice({"race_freedom": True}, build_optional_steps(insert, 20))
    assert prove_by_rule(slice_).rule == "current-reads"


def test_rules_give_up_on_many_branches_with_commits():
    insert = wrap_in_transaction("{insert: holds, key: input.id, on_conflict: ignore}")
    slice_ = build_case_slice(IDEMPOTENT, build_optional_steps(insert, 12))
    assert "steps on all paths together" in apply_rules(slice_).reason


def test_miss_names_unguarded_step_of_wide_handler():
    branches = build_optional_steps(ANNOUNCE, 40)
    miss = apply_rules(build_case_slice(IDEMPOTENT, f"{wrap_in_inbox(branches)}, {INCREMENT}"))
    assert miss.rule == "guarded-work"
    assert "`update: totals`" in miss.reason


def test_miss_names_rule_and_step():
    miss = apply_rules(build_case_slice(IDEMPOTENT, f"{CHARGE}, {INCREMENT}"))
    assert miss.rule == "guarded-work"
    assert "`update: totals` in shop.own does work again" in miss.reason


def test_miss_names_missing_fact():
    slice_ = build_case_slice(
        {"serialization": {"key": "key"}}, wrap_in_lock(CHARGE), service_facts=CONNECTED
    )
    assert "runtime.externals.psp.late_calls: excluded" in apply_rules(slice_).reason


def test_rules_give_up_on_exponential_values():
    doublings = ", ".join(f"{{let: {{x{i + 1}: x{i} + x{i}}}}}" for i in range(200))
    write = "{update: totals, key: input.key, set: {total: x200}}"
    steps = f"{{let: {{x0: input.version}}}}, {doublings}, {wrap_in_transaction(write)}"
    assert prove_by_rule(build_case_slice(IDEMPOTENT, steps)) is None


@pytest.mark.parametrize(("copied_value", "is_proven"), [("o.version", True), ("null", False)])
def test_rule_knows_whether_copied_column_can_be_null(copied_value, is_proven):
    steps = f"""
        {{read: orders, key: input.key, for_update: true, as: o}},
        {{if: exists(o), then: [
            {{update: orders, key: input.key,
             set: {{version: o.stock + 1, stock: {copied_value}}}}}]}}"""
    slice_ = build_case_slice(
        RESUMABLE, wrap_in_inbox(steps), tables={"orders": {"initial": "any"}}
    )
    assert isinstance(apply_rules(slice_), RuleProof) is is_proven
    assert is_violated(slice_) is not is_proven


@pytest.mark.parametrize("seed", range(222, 240))
def test_rules_prove_wide_handler(seed):
    wide_model = generate_wide_model(seed, size_factor=1, bug=None)
    model = ModelLoader().load({"model.yaml": wide_model.text.encode()}).model
    obligations = [name for name in wide_model.verdicts if ".process_" in name]
    assert obligations
    for name in obligations:
        assert wide_model.verdicts[name] == "proven"
        result = apply_rules(build_requirement_slice(model, name))
        if (seed, name) == (233, "freight.process_declaration_case/recoverability"):
            # This handler has an insert that always ignores the row of the preceding one.
            assert result.reason.startswith("Two inserts of one attempt name the same row")
        else:
            assert isinstance(result, RuleProof), name


def test_rule_accepts_operation_without_steps():
    slice_ = build_case_slice({"ordering": {"key": "key"}}, CHARGE)
    slice_ = replace(slice_, operation=replace(slice_.operation, steps=()))
    assert isinstance(apply_rules(slice_), RuleProof)
