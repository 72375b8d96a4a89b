"""Properties of whole runs on random models.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample.
"""

import copy
import itertools
import random

import pytest
from msgspec.structs import replace

from retrycheck.model.facts import resolve_fact
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner import planner
from retrycheck.premises import checks, contexts
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import replay_counterexample
from retrycheck.schema.facts import Fact
from retrycheck.schema.verdicts import TRANSIENT_CAUSES
from retrycheck.semantics.features import INTERPRETER_FEATURES
from retrycheck.slices import reduction
from retrycheck.slices.facts import add_facts
from retrycheck.slices.results import CheckTask
from tests.support.dependency_oracle import compute_proven_obligations
from tests.support.models import load_document
from tests.support.random_models import (
    apply_random_edit,
    generate_random_model,
    remove_random_facts,
)
from tests.support.random_slices import IS_LONG_MODE, list_seed_batches
from tests.support.runs import check_task, get_verdicts, run_model

EDIT_COUNT = 5
# Some forms of a read by prefix end in a limit, and the pipeline treats it as any other read.
FEATURES = INTERPRETER_FEATURES - {"PrefixRead"}

seed_batches = pytest.mark.parametrize(
    "seeds",
    # The long mode skips a test whose model reaches a limit, which must not skip other seeds.
    list_seed_batches(64, batch_size=1 if IS_LONG_MODE else 8),
    ids=str,
)


def generate_document(seed):
    options = {"max_operation_count": 4, "vary_bounds": False, "features": FEATURES}
    documents = (generate_random_model(s, **options) for s in itertools.count(seed, 10**9))
    return next(filter(is_small, documents))


def is_small(document):
    """A subscriber that continues its publisher can take the search minutes."""
    model = load_document(document).model
    slices = (build_requirement_slice(model, name) for name in iter_obligation_ids(model))
    return not any(
        model.get_operation(name).kind == "subscriber"
        for slice_ in slices
        for name in slice_.continuations
    )


def edit_document(document, rng):
    return next(filter(is_small, (apply_random_edit(document, rng) for _ in itertools.count())))


def run_document(document, **options):
    report = run_model(load_document(document), **options)
    assert not [o.reason for o in report.obligations if o.cause in TRANSIENT_CAUSES]
    limits = [o.reason for o in report.obligations if o.cause == "limit"]
    if limits and IS_LONG_MODE:
        pytest.skip(f"a model of the long mode reached a limit: {limits[0]}")
    assert not limits
    return report


@seed_batches
def test_verdicts_match_the_naive_fixpoint_and_counterexamples_replay(seeds):
    for seed in seeds:
        loaded = load_document(generate_document(seed))
        report = run_model(loaded)
        proven = {o.id for o in report.obligations if o.verdict == "proven"}
        assert proven == compute_proven_obligations(loaded.model), seed
        for obligation in report.obligations:
            if obligation.verdict == "disproven":
                replay_counterexample(ModelIndex(loaded.model), report, obligation)


@seed_batches
def test_rules_change_a_verdict_only_from_unknown_to_proven(seeds):
    for seed in seeds:
        document = generate_document(seed)
        searched = get_verdicts(run_document(document, use_rules=False))
        for name, verdict in get_verdicts(run_document(document)).items():
            assert verdict == searched[name] or (verdict, searched[name]) == (
                "proven",
                "unknown",
            ), (seed, name)


@seed_batches
def test_removing_facts_changes_a_verdict_only_to_unknown(seeds):
    for seed in seeds:
        document, cache = generate_document(seed), MemoryCache()
        before = get_verdicts(run_document(document, cache=cache))
        reduced = remove_random_facts(document, random.Random(seed))
        for name, verdict in get_verdicts(run_document(reduced)).items():
            assert verdict in (before[name], "unknown"), (seed, name)


def keep_document_facts(document, paths):
    document = copy.deepcopy(document)
    runtime = document.pop("runtime", {})
    for section, name, attribute in paths:
        declarations = document.setdefault("runtime", {}).setdefault(section, {})
        entry = runtime[section][name]
        attribute = attribute if attribute in entry else "preset"
        declarations.setdefault(name, {})[attribute] = entry[attribute]
    return document


@seed_batches
def test_a_proof_holds_with_only_its_consumed_facts(seeds):
    for seed in seeds:
        document = generate_document(seed)
        for proof in run_document(document).obligations:
            if proof.verdict == "proven":
                reduced = keep_document_facts(document, [f.path for f in proof.consumed_facts])
                verdicts = get_verdicts(run_document(reduced, select=(proof.id,)))
                assert verdicts == {proof.id: "proven"}, seed


def declare_facts(slice_, paths, is_ordered):
    """Declare `paths` with their weakest values, or those on order with their strictest."""
    values = {}
    for section, name, attribute in paths:
        if attribute == "pool":
            values[section, name, attribute] = "new_pool"
            values["pools", "new_pool", "concurrency"] = "unbounded"
            continue
        path = (section, name, attribute)
        is_strict = is_ordered and attribute in ("ordering", "publish_order", "after_failure")
        values[path] = resolve_fact({}, path, "must" if is_strict else "may")
    return add_facts(slice_, [Fact(path, value) for path, value in values.items()])


@seed_batches
def test_the_facts_that_a_may_finding_names_decide_whether_it_is_a_counterexample(seeds):
    for seed in seeds:
        model = load_document(generate_document(seed)).model
        for name in iter_obligation_ids(model):
            slice_ = build_requirement_slice(model, name)
            for finding in check_task(CheckTask(slice_, True, True)).findings:
                assert "undeclared facts: ." not in finding.reason, (seed, name)
                if finding.missing_facts:
                    slices = (
                        declare_facts(slice_, finding.missing_facts, o) for o in (False, True)
                    )
                    results = (check_task(CheckTask(each, True, True)) for each in slices)
                    assert any(
                        (other.key, other.semantics) == (finding.key, "must")
                        for result in results
                        for other in result.findings
                    ), (seed, name, finding.key)


def find_stale_verdict(seed):
    """Edit and revert a model, and return the first run whose cached verdicts are wrong."""
    rng = random.Random(seed)
    loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
    history = [generate_document(seed)]
    for edit_index in range(EDIT_COUNT + 1):
        document = history[-1]
        expected = get_verdicts(run_document(document))
        memoized = run_model(load_document(document, loader), pipeline=pipeline, cache=cache)
        restarted = run_document(document, cache=cache)
        if not expected == get_verdicts(memoized) == get_verdicts(restarted):
            return seed, edit_index
        is_revert = rng.random() < 0.2
        history.append(rng.choice(history) if is_revert else edit_document(document, rng))
    return None


@seed_batches
def test_cached_verdicts_equal_those_from_an_empty_cache(seeds):
    assert [stale for stale in map(find_stale_verdict, seeds) if stale] == []


def omit_steps_from_keys(monkeypatch):
    compute_digest = reduction.compute_slice_digest
    monkeypatch.setattr(
        reduction, "compute_slice_digest", lambda slice_, _: compute_digest(slice_, ())
    )


def omit_facts_from_contexts(monkeypatch):
    compute_key = contexts.ServiceContext.compute_key
    monkeypatch.setattr(
        contexts.ServiceContext,
        "compute_key",
        lambda self: compute_key(replace(self, facts={}, operation_facts={})),
    )


def overlook_changed_facts(monkeypatch):
    def find_other_changes(old, new):
        return {subject for subject in contexts.find_changes(old, new) if subject[0] != "facts"}

    monkeypatch.setattr(planner, "find_changes", find_other_changes)


def ignore_consumed_facts(monkeypatch):
    monkeypatch.setattr(checks.Check, "accepts_result", lambda self, digest, result: True)


@pytest.mark.parametrize(
    "seed_fault",
    [omit_steps_from_keys, omit_facts_from_contexts, overlook_changed_facts, ignore_consumed_facts],
)
def test_a_seeded_fault_in_a_slice_key_is_caught(seed_fault, monkeypatch):
    seed_fault(monkeypatch)

    def is_caught(seed):
        try:
            return find_stale_verdict(seed) is not None
        except (KeyError, IndexError):  # A stale result cites a step that no longer exists.
            return False

    assert any(map(is_caught, range(200)))
