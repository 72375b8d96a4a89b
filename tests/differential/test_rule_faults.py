"""The comparison of test_rules.py contradicts a rule from which one condition was removed."""

from typing import NamedTuple

import pytest

from benchmarks.rule_coverage import iter_slices
from retrycheck.relations.index import ModelIndex
from retrycheck.rules import (
    atomicity,
    context,
    events,
    merging,
    messages,
    prove,
    races,
    recoverability,
    reservations,
    serialization,
    validation,
    views,
    windows,
    writers,
)
from retrycheck.rules.induction import invariants
from retrycheck.rules.prove import apply_rules
from tests.support.models import REPOSITORY_ROOT, load_path
from tests.support.random_proofs import (
    GENERATORS,
    RULE_METHODS,
    STAGED_GENERATORS,
    find_proof,
    list_model_slices,
)
from tests.support.rule_oracle import find_proof_error

SECONDS_PER_SEARCH = 6
MAX_MODEL_COUNT = 4000


class Fault(NamedTuple):
    """`replacement` takes the place of `owner.attribute`.

    The scan starts at `first_seed`, which only saves time: a change of a generator makes it go on.
    `case` names a model of tests/cases/rules for a fault that random models rarely expose.
    """

    property: str
    owner: object
    attribute: str
    replacement: object
    first_seed: int = 0
    case: str | None = None


def return_constant(value):
    return lambda *arguments, **options: value


def ignore_peer_writes(index, table, key, original=writers.WriterIndex._find_row_writers):
    found = original(index, table, key)
    return found._replace(can_delete=False, writes=found.writes[:1])


# One fault to a line reads better than wrapped arguments.
# ruff: noqa: E501
# fmt: off
RULE_FAULTS = {
    "peer_writes_ignored": Fault("idempotency", writers.WriterIndex, "_find_row_writers", ignore_peer_writes, 286),
    "unlocked_check_trusted": Fault("idempotency", views.ClassView, "_get_covering_mutexes", return_constant(None), 384),
    "other_branch_ignored": Fault("idempotency", merging, "passes_effect", return_constant(True), 883),
    "later_commit_assumed": Fault("idempotency", merging.Merger, "_can_splice", return_constant(True), 259),
    "repeat_omitted": Fault("idempotency", messages, "_can_repeat", return_constant(False), 7),
    "retention_ignored": Fault("idempotency", prove, "check_retention", return_constant(()), 1358),
    "overwrite_ignored": Fault("idempotency", context, "_check_overwrites", return_constant(None), 973),
    "interleaving_ignored": Fault("recoverability", atomicity.AtomicityChecker, "is_atomic", return_constant(True), 1189),
    "rejection_ignored": Fault("recoverability", recoverability, "check_rejections", return_constant(()), 123),
    "deadlock_ignored": Fault("recoverability", recoverability, "can_deadlock", return_constant(False), 687),
    "late_call_ignored": Fault("serialization", serialization, "create_late_call_facts", return_constant(()), 15),
    "read_assumed_current": Fault("race_freedom", validation.ReadValidator, "excludes_writers", return_constant(True), 80),
    "blind_overwrite_ignored": Fault("race_freedom", races._RaceChecker, "find_blind_overwrite", return_constant(None), 1192),
    "column_assumed_final": Fault("idempotency", windows.Window, "excludes_writes", return_constant(True), case="column_changes_between_attempts"),
    "row_assumed_reserved": Fault("recoverability", reservations.ReservationChecker, "_excludes_other_inputs", return_constant(True), case="peer_sees_intermediate_state"),
    "row_condition_ignored": Fault("invariants", invariants, "_iter_violations", return_constant(()), 56),
}
STAGED_FAULTS = {
    "optional_event_assumed": Fault("recoverability", views.ClassView, "has_run", return_constant(True), 2372),
    "optional_guard_trusted": Fault("idempotency", events.Point, "has_run", return_constant(True), 219),
    "window_assumed_closed": Fault("race_freedom", windows.Window, "excludes_writes", return_constant(True), 34),
    "commit_assumed": Fault("idempotency", merging.Merger, "implies_commit", return_constant(True), 58),
    "miss_assumed_noticed": Fault("race_freedom", races._RaceChecker, "_is_harmless", return_constant(True), 32),
}
# fmt: on
FAULTS = {
    name: (method, generators, fault)
    for method, generators, faults in (
        (apply_rules, GENERATORS, RULE_FAULTS),
        (RULE_METHODS[-1], STAGED_GENERATORS, STAGED_FAULTS),
    )
    for name, fault in faults.items()
}


def iter_models(fault, generators):
    """Yield the name or the seed of each model, with its slices."""
    if fault.case is not None:
        model = load_path(REPOSITORY_ROOT / f"tests/cases/rules/{fault.case}.yaml").model
        yield fault.case, iter_slices(ModelIndex(model))
        return
    for seed in range(fault.first_seed, fault.first_seed + MAX_MODEL_COUNT):
        yield seed, list_model_slices(seed, generators)


@pytest.mark.parametrize("name", FAULTS)
def test_search_catches_seeded_fault(name, monkeypatch, record_property):
    """Only the proofs that the fault adds or changes need a search."""
    method, generators, fault = FAULTS[name]
    for seed, slices in iter_models(fault, generators):
        for slice_ in slices:
            if slice_.goal.property != fault.property:
                continue
            with monkeypatch.context() as patch:
                patch.setattr(context, "_build_analysis", views.Analysis)
                patch.setattr(fault.owner, fault.attribute, fault.replacement)
                proof = find_proof(method, slice_)
            is_new = proof is not None and proof != find_proof(method, slice_)
            if is_new and find_proof_error(slice_, proof, SECONDS_PER_SEARCH)[0]:
                record_property("seed", seed)
                return
    pytest.fail(f"no search contradicts a proof with the fault {name}")
