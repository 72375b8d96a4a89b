"""Edits of the labelled flows that must not give a proof, or must not take one away."""

import glob
import re

import pytest
from msgspec.structs import replace

from retrycheck.checker.unguarded_slices import disable_guards
from retrycheck.slices.slices import edit_composition
from tests.support.models import REPOSITORY_ROOT, load_path, read_expected_verdicts
from tests.support.runs import InlineExecutor, check_task, run_model

DIRECTORY = REPOSITORY_ROOT / "tests" / "intent"
PATHS = [
    path
    for name in ("flows", "flow_pairs")
    for path in sorted((DIRECTORY / name).rglob("*.yaml"))
    if re.search(r"^# expect [^. ]+/(invariants|once_per):", path.read_text(), re.MULTILINE)
]

# These reasons also say that a condition can fail, beyond the bounds or against an `assume`.
VIOLATION_TEXTS = ("inputs or more to pass the limit", "discards that very step")
# One count needs a row or a value that the other produces, so no guard or key protects the order.
CAUSAL_PROOFS = (
    "prefix_of_empty_table_fix",
    "unexposed_identifier_fix",
    "unexposed_identifier_transaction_fix",
)


def decide_intents(loaded, path, **options):
    names = (name for name in read_expected_verdicts(path) if "." not in name)
    return run_model(loaded, select=tuple(map(glob.escape, names)), **options).obligations


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_deleting_a_fact_keeps_the_verdict_or_makes_it_unknown(path):
    loaded = load_path(path)
    originals = decide_intents(loaded, path)
    is_decided = any(item.verdict != "unknown" for item in originals)
    for deleted in loaded.model.facts if is_decided else ():
        facts = {key: value for key, value in loaded.model.facts.items() if key != deleted}
        edited = replace(loaded, model=replace(loaded.model, facts=facts))
        for old, new in zip(originals, decide_intents(edited, path), strict=True):
            if old.verdict == "proven" and deleted not in {f.path for f in old.consumed_facts}:
                assert new.verdict == "proven", deleted
            elif "callers-retry" not in {item.code for item in new.assumptions}:
                assert {old.verdict, new.verdict} != {"proven", "disproven"}, deleted
    assert originals


@pytest.mark.parametrize(
    "path", [p for p in PATHS if ": proven" in p.read_text()], ids=lambda p: p.stem
)
def test_proof_is_lost_without_its_guards_and_keys(path):
    executor = InlineExecutor()
    obligations = decide_intents(load_path(path), path, use_rules=False, executor=executor)
    proven_names = {item.id.partition("/")[0] for item in obligations if item.verdict == "proven"}
    for task in executor.tasks:
        if (composition := task.slice.composition) and composition.table in proven_names:
            slice_ = disable_guards(edit_composition(task.slice, abstraction=None))
            result = check_task(replace(task, slice=slice_))
            is_lost = result.findings or any(text in result.reason for text in VIOLATION_TEXTS)
            assert bool(is_lost) == (path.stem not in CAUSAL_PROOFS)
    assert obligations
