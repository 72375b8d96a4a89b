"""The composed search against the interpreter, its reductions against the plain search, and the
operations of a scope against all of the model. RETRYCHECK_MODEL_COUNT selects the long mode.
"""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner.intent import scopes
from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import replay_counterexample
from retrycheck.search.engine import Reduction
from retrycheck.slices.results import create_unknown
from retrycheck.slices.searches import ScenarioSearch
from tests.differential.test_kernel import BUDGET, RANDOM_STATE_LIMIT, compare_search, list_samples
from tests.support.kernel_searches import lower_samples, search_list
from tests.support.models import load_document
from tests.support.random_flows import generate_flow_model
from tests.support.random_slices import list_seed_batches
from tests.support.runs import InlineExecutor, render_model, run_model
from tests.support.search_checks import assert_same_summary

SELECT = ("sale/*", "psp/*")
CHECK_SECONDS = 5
# With more, a search can take minutes.
MAX_EDITED_OPERATION_COUNT = 3
REDUCTION_SETS = (*((reduction,) for reduction in Reduction), tuple(Reduction))


class RecordingExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        self.tasks.append(task)
        return create_unknown("limit", "Not run.")


def iter_composed_slices(seeds):
    """Yield each slice with at most one fault, so that the plain searches can finish."""
    for seed in seeds:
        executor = RecordingExecutor()
        run_model(load_document(generate_flow_model(seed)), select=SELECT, executor=executor)
        for slice_ in (task.slice for task in executor.tasks if task.slice.composition):
            lists = tuple(
                replace(item, fault_limit=min(item.fault_limit, 1))
                for item in slice_.composition.root_lists
            )
            yield seed, replace(slice_, composition=replace(slice_.composition, root_lists=lists))


def is_finished(record):
    return record is not None and record.summary.limit is None


def decide_model(document):
    loaded = load_document(document)
    report = run_model(loaded, select=SELECT, executor=InlineExecutor(CHECK_SECONDS))
    (obligation,) = report.obligations
    assert obligation.cause != "fault", obligation.reason
    if obligation.findings:
        replay_counterexample(ModelIndex(loaded.model), report, obligation)
    return obligation


@pytest.mark.parametrize("seeds", list_seed_batches(48), ids=str)
def test_kernel_agrees_with_the_interpreter(seeds):
    outcomes = Counter()
    for seed, slice_ in iter_composed_slices(seeds):
        rng, samples = random.Random(seed), list_samples(slice_)
        for semantics in ("may", "must"):
            for sample in (samples[0], *rng.choices(samples, k=2)):
                outcomes[compare_search(slice_, semantics, sample, RANDOM_STATE_LIMIT)[0]] += 1
    assert outcomes["too large"] < 2 * (outcomes["states"] + outcomes["violation"])


@pytest.mark.parametrize("seeds", list_seed_batches(48), ids=str)
def test_reductions_agree_with_the_plain_search(seeds):
    compared_count = 0
    for seed, slice_ in iter_composed_slices(seeds):
        for semantics in ("may", "must"):
            search = ScenarioSearch(slice_, semantics, use_reductions=True)
            for sample in random.Random(seed).choices(list_samples(slice_), k=3):
                records = (
                    search_list(lower_samples(search, reductions, [sample]), 0, BUDGET)
                    for reductions in ((), *REDUCTION_SETS)
                )
                expected = next(records)
                for record in filter(is_finished, records if is_finished(expected) else ()):
                    assert_same_summary(search, record, expected)
                    compared_count += 1
    assert compared_count


@pytest.mark.parametrize("seeds", list_seed_batches(32), ids=str)
def test_proof_holds_with_every_operation(seeds, monkeypatch):
    verdicts = {seed: decide_model(generate_flow_model(seed)).verdict for seed in seeds}
    for seed in (seed for seed in seeds if verdicts[seed] == "proven"):
        document = generate_flow_model(seed)
        names = [f"{s}.{o}" for s, item in document["services"].items() for o in item["operations"]]
        monkeypatch.setattr(scopes, "_iter_local_peers", lambda view, name, names=names: names)
        assert not decide_model(document).findings, seed
    assert set(verdicts.values()) != {"unknown"}


@pytest.mark.parametrize("seeds", list_seed_batches(32, 16), ids=str)
def test_edit_of_any_service_leaves_no_stale_verdict(seeds):
    """Each edit empties one operation, and the next restores it."""
    for seed in seeds:
        loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
        services = generate_flow_model(seed)["services"]
        names = [(s, o) for s, item in services.items() for o in item["operations"]]
        for service, name in names if len(names) <= MAX_EDITED_OPERATION_COUNT else ():
            document = generate_flow_model(seed)
            document["services"][service]["operations"][name]["steps"] = []
            document["bounds"] = {"inputs": 1, "faults": 1}
            warm = render_model(
                load_document(document, loader), pipeline=pipeline, cache=cache, select=SELECT
            )
            cold = render_model(load_document(document), select=SELECT)
            assert warm.join_chunks() == cold.join_chunks(), (seed, service, name)
