"""An evaluator that has seen other runs must behave exactly like a new one.

Results are drawn at random instead of computed, so that failed premises, searches of rule proofs
and chains of repeats are far more frequent than in a real model.
"""

import random
from collections import Counter
from unittest import mock

import pytest

from retrycheck import forks
from retrycheck.model.loader import ModelLoader
from retrycheck.planner import blocker_masks, cascades, evaluation, fixpoint, graph
from retrycheck.planner.evaluation import Evaluator
from retrycheck.planner.planner import Planner
from retrycheck.premises import checks
from retrycheck.relations.index import ModelIndex
from retrycheck.schema.options import RunOptions
from retrycheck.slices.named_digests import compute_named_digest
from retrycheck.slices.results import create_unknown
from tests.support.drawn_results import draw_result
from tests.support.models import load_document
from tests.support.random_slices import list_seed_batches

SERVICE_NAMES = [f"service{index}" for index in range(10)]
TOPIC_NAMES = [f"topic{index}" for index in range(8)]
MESSAGE = {"fields": {"id": "string", "kind": ["a", "b"]}, "identity": "id"}
EDIT_COUNT = 12
STEP_COUNT = 150
CONCURRENT_RUN_COUNT = 3


def generate_step(rng, index):
    values = {"id": "input.id", "kind": rng.choice(("input.kind", "'a'", "'b'"))}
    if rng.random() < 0.3:
        return {
            "call": f"{rng.choice(SERVICE_NAMES[:-2])}.serve",
            "values": values,
            "as": f"r{index}",
        }
    outbox = rng.choice(({}, {}, {"outbox": "events"}))
    step = {"publish": rng.choice(TOPIC_NAMES), "values": values} | outbox
    return {"transaction": [step]} if outbox else step


def generate_service(rng):
    inputs = {"serve": {"request": MESSAGE}, "consume": {"subscribe": rng.choice(TOPIC_NAMES)}}
    return {
        "operations": {
            name: source
            | {
                "steps": [
                    *(generate_step(rng, i) for i in range(rng.randrange(4))),
                    {"return": "ok"},
                ]
            }
            | rng.choice(({}, {"requires": {"idempotency": True, "recoverability": "resumable"}}))
            for name, source in inputs.items()
        }
    }


def generate_facts(rng, services):
    deliveries = ("at_least_once", "at_most_once")
    return {f"{name}.consume": {"delivery": rng.choice(deliveries)} for name in services}


def load_edited_models(seed):
    """Return edits of one dense model. Nothing calls the last two services, so they can vanish."""
    rng, loader, models = random.Random(seed), ModelLoader(), []
    base = {name: generate_service(rng) for name in SERVICE_NAMES}
    for _ in range(EDIT_COUNT):
        services = base | {rng.choice(SERVICE_NAMES): generate_service(rng)}
        if rng.random() < 0.2:
            del services[rng.choice(SERVICE_NAMES[-2:])]
        facts = generate_facts(rng if rng.random() < 0.2 else random.Random(seed), services)
        document = {"topics": dict.fromkeys(TOPIC_NAMES, MESSAGE), "services": services}
        models.append(load_document(document | {"runtime": {"operations": facts}}, loader).model)
    return models


@pytest.fixture(autouse=True)
def release_bits_early(monkeypatch):
    monkeypatch.setattr(blocker_masks, "_MIN_CAPACITY", 1)


def describe_evaluation(result):
    """An outcome that replaces a wrong search result is a new object in each evaluation."""

    def describe_outcome(outcome):
        return outcome and (outcome.check, outcome.result)

    return set(result.missing_checks), [
        (
            name,
            describe_outcome(status.outcome),
            status.premises,
            [
                set(result.blockers.iter_blockers(result.blockers.masks[premise]))
                for premise, each in status.premises.items()
                if each.blocker
            ],
            [list(map(describe_outcome, chain)) for chain in status.chains],
        )
        for name, verdicts in sorted(result.services.items())
        for status in verdicts.obligations
    ]


def find_difference(seed, counts):
    """Interleave the rounds of several runs, and return the first step with a difference."""
    rng = random.Random(seed)
    models, planner, evaluator = load_edited_models(seed), Planner("test"), Evaluator()
    failure_rate, transient_rate = rng.choice((0.02, 0.1, 0.2, 0.3)), rng.choice((0, 0.02))
    runs = {}
    for step_index in range(STEP_COUNT):
        run_index = rng.randrange(CONCURRENT_RUN_COUNT)
        is_first_round = run_index not in runs
        if is_first_round:
            options = RunOptions(select=("*/idempotency",) if rng.random() < 0.1 else ())
            runs[run_index] = (planner.plan_run(rng.choice(models), options), {})
        plan, transient = runs[run_index]
        actual = evaluator.evaluate_run(plan, transient, is_first_round)
        expected = Evaluator().evaluate_run(plan, transient, is_first_round)
        if describe_evaluation(actual) != describe_evaluation(expected):
            return seed, step_index
        for status in (s for verdicts in actual.services.values() for s in verdicts.obligations):
            counts.update(
                chain=bool(status.chains),
                blocked=any(each.blocker for each in status.premises.values()),
                facts=any(each.facts for each in status.premises.values()),
                searched=not status.outcome.check.task.use_rules,
            )
        if not actual.missing_checks:
            del runs[run_index]
        for check in sorted(actual.missing_checks, key=lambda check: check.task_key):
            if rng.random() < transient_rate:
                transient[check] = check.create_outcome(create_unknown("fault", "drawn"))
            elif rng.random() < 0.98:
                check.outcome = check.create_outcome(
                    draw_result(check.task_key, check.task, failure_rate)
                )
    return None


@pytest.mark.parametrize("seeds", list_seed_batches(64), ids=str)
def test_an_updated_evaluation_equals_a_new_one(seeds):
    assert list(filter(None, (find_difference(seed, Counter()) for seed in seeds))) == []


@pytest.mark.parametrize("seeds", list_seed_batches(16), ids=str)
def test_an_updated_copy_of_a_state_equals_a_new_one(seeds, monkeypatch):
    monkeypatch.setattr(evaluation, "_MIN_CHANGED_LIMIT", 0)
    assert list(filter(None, (find_difference(seed, Counter()) for seed in seeds))) == []


def test_the_drawn_results_reach_every_kind_of_status():
    counts = Counter()
    for seed in range(16):
        find_difference(seed, counts)
    assert all(counts[kind] for kind in ("chain", "blocked", "facts", "searched"))


def ignore_changed_summaries(monkeypatch):
    monkeypatch.setattr(fixpoint, "has_equal_effect", lambda left, right: right is not None)


def ignore_upstream_premises(monkeypatch):
    monkeypatch.setattr(graph.PremiseGraph, "find_upstream_premises", lambda _, p: set(p))


def keep_unreachable_premises(monkeypatch):
    monkeypatch.setattr(graph.PremiseGraph, "_is_reachable", lambda *_: True)


def ignore_volatile_chains(monkeypatch):
    get_chain = cascades.CascadeFinder._get_receiver_chain

    def get_chain_without_count(self, edge):
        volatile_count = self._outcomes.volatile_count
        chain = get_chain(self, edge)
        self._outcomes.volatile_count = volatile_count
        return chain

    monkeypatch.setattr(cascades.CascadeFinder, "_get_receiver_chain", get_chain_without_count)


@pytest.mark.parametrize(
    "seed_fault",
    [
        ignore_changed_summaries,
        ignore_upstream_premises,
        keep_unreachable_premises,
        ignore_volatile_chains,
    ],
)
def test_a_seeded_fault_in_the_update_is_caught(seed_fault, monkeypatch):
    seed_fault(monkeypatch)

    def is_caught(seed):
        try:
            return find_difference(seed, Counter()) is not None
        except KeyError:  # A premise or a field that the model no longer has.
            return True

    assert any(map(is_caught, range(20)))


@pytest.mark.parametrize("seed", range(4))
def test_an_updated_index_equals_a_new_one(seed):
    models, index = load_edited_models(seed), None
    for model in random.Random(seed).choices(models, k=40):
        index, expected = ModelIndex(model, previous=index), ModelIndex(model)
        assert index.sending_services == expected.sending_services
        assert index.subscribing_services == expected.subscribing_services
        assert index.relations._replace(profiles={}) == expected.relations._replace(profiles={})


def test_digests_of_many_undecided_checks_come_from_forks(monkeypatch):
    services = {name: generate_service(random.Random(name)) for name in SERVICE_NAMES}
    document = {"topics": dict.fromkeys(TOPIC_NAMES, MESSAGE), "services": services}
    plan = Planner("").plan_run(load_document(document).model, RunOptions())
    members = [member for each in plan.services.values() for member in each.obligations.members]
    for member in members:
        member.check.outcome = member.check.create_outcome(create_unknown("limit", "drawn"))
    monkeypatch.setattr(forks, "count_usable_cores", lambda: 2)
    monkeypatch.setattr(evaluation, "MIN_FORKED_DIGEST_COUNT", 2)
    with mock.patch.object(checks, "compute_named_digest", wraps=compute_named_digest) as spy:
        Evaluator().evaluate_run(plan, {}, is_first_round=True)
        digests = [member.check.get_named_digest(True) for member in members]
    assert spy.call_count == 0
    assert digests == [compute_named_digest(member.check.task.slice) for member in members]
