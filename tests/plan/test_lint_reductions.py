"""Each summary or shortcut of the lints gives the hazards of the traces that it replaces."""

import itertools
import math
from collections import defaultdict

import pytest
from msgspec.structs import replace

from retrycheck.graphs import iter_components
from retrycheck.lints import (
    comparable_sends,
    contenders,
    double_routes,
    early_reads,
    fan_out,
    late_copies,
    message_cycles,
    projections,
    provider_replies,
    resends,
    work_records,
    work_targets,
)
from retrycheck.lints.queries import iter_query_hazards, run_service_queries
from retrycheck.lints.questions import shared_amounts
from retrycheck.model.errors import InvalidModelError
from retrycheck.model.expressions import InputField
from retrycheck.relations import route_collisions
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.routes import Route, RouteFinder
from retrycheck.relations.shared_senders import SharedSenders, has_route_from
from retrycheck.relations.views import DerivedRelations
from retrycheck.slices.values import merge_hazards
from tests.support.growing_models import LABELS, generate_cycle_model, replicate_services
from tests.support.models import REPOSITORY_ROOT, load_document
from tests.support.random_routes import generate_route_model
from tests.support.rewrites import parse_document

MODEL_PATTERNS = [
    "dependencies/resend*",
    "dependencies/sweeper*",
    "dependencies/*route*",
    "dependencies/second_poster",
    "dependencies/stale_query*",
    "races/*projection*",
    "races/*cop*",
    "races/*read*",
    "races/*reply*",
]


def find_hazards(model):
    relations = ModelIndex(model).relations
    derived = DerivedRelations(relations, None, set())
    queries = (run_service_queries(derived, profile) for profile in relations.profiles.values())
    hazards = {hazard for each in queries for hazard in merge_hazards(iter_query_hazards(each))}
    assert "is_analyzed" not in {hazard.kind for hazard in hazards}
    # A reduction may omit a further reason for a hazard that it has found.
    return {replace(each, further_reasons=()) for each in hazards}, relations.identity_collisions


def list_all_subscribers(relations, topic):
    return sorted(relations.subscribers.get(topic, ()))


def disable_reductions(monkeypatch):
    for module in (fan_out, resends, late_copies, double_routes):
        monkeypatch.setattr(module, "can_fan_out", lambda *_, **__: True)
    replacements = {
        (resends, "can_give_hazard"): lambda *_: True,
        (resends, "map_settled_shapes"): lambda *_: {},
        (work_records.Signature, "can_be_repeated_by"): lambda *_: True,
        (contenders, "MIN_GROUPED_COUNT"): math.inf,
        (work_targets, "_MAX_LOOKUP_COUNT"): math.inf,
        (projections, "_select_subscribers"): lambda r, _, topic: list_all_subscribers(r, topic),
        (provider_replies, "_can_call_external"): lambda *_: {None: True},
        (shared_amounts, "_is_tested"): lambda *_: {None: True},
        (early_reads, "has_route_from"): lambda *_: True,
        (route_collisions, "_collect_isolated_indexes"): lambda *_: set(),
    }
    for (owner, name), value in replacements.items():
        monkeypatch.setattr(owner, name, value)


def iter_replicated_models(pattern):
    for path in sorted((REPOSITORY_ROOT / "tests" / "bugs").glob(f"{pattern}/*.yaml")):
        document = parse_document(path.read_text())
        for shares_callees in (False, True)[: 1 + ("request" in path.read_text())]:
            try:
                yield load_document(replicate_services(document, 3, shares_callees)).model
            except InvalidModelError:
                continue  # A copy cannot repeat each declaration, such as the name of a workflow.


@pytest.mark.parametrize("pattern", MODEL_PATTERNS)
def test_reductions_keep_the_hazards_of_replicated_models(monkeypatch, pattern):
    models = list(iter_replicated_models(pattern))
    monkeypatch.setattr(contenders, "MIN_GROUPED_COUNT", 0)
    monkeypatch.setattr(comparable_sends, "MIN_TARGET_COUNT", 0)
    monkeypatch.setattr(work_targets, "_MAX_LOOKUP_COUNT", 0)
    reduced = list(map(find_hazards, models))
    disable_reductions(monkeypatch)
    assert reduced == list(map(find_hazards, models))
    assert any(hazards for hazards, _ in reduced)


def test_isolated_sends_keep_the_collisions_of_random_routes(monkeypatch):
    models = [load_document(generate_route_model(seed)).model for seed in range(100)]
    reduced = [ModelIndex(model).relations.identity_collisions for model in models]
    disable_reductions(monkeypatch)
    assert reduced == [ModelIndex(model).relations.identity_collisions for model in models]
    assert sum(map(bool, reduced)) > 20


def collect_endless_forwarders(model):
    return {hazard.operation for hazard in find_hazards(model)[0] if hazard.kind == "ends_calls"}


def test_reduced_messages_keep_the_cycles_of_random_forwarders(monkeypatch):
    models = [load_document(generate_cycle_model(seed)).model for seed in range(150)]
    reduced = list(map(collect_endless_forwarders, models))
    tests = message_cycles._Tests(frozenset(LABELS), frozenset(LABELS), frozenset("ABCD"))
    monkeypatch.setattr(message_cycles, "_collect_tests", lambda *_: {None: tests})
    assert reduced == list(map(collect_endless_forwarders, models))
    assert 30 < sum(map(bool, reduced)) < 140


def collect_forwarders_on_cycles(document):
    """Run each forwarder on each message, and return those whose message can return unchanged."""
    successors, edges = defaultdict(set), []
    for name, service in document["services"].items():
        operation = service["operations"]["send"]
        for labels in itertools.product("ABCDE", repeat=2):
            names = {**dict(zip(LABELS, labels, strict=True)), **{word: word for word in "ABCD"}}
            (step,) = operation["steps"]
            while "if" in step and eval(step["if"].replace("input.", ""), names):
                step = step["then"]
            if "publish" in step:
                sent = tuple(names[step["values"][n].replace("input.", "")] for n in LABELS)
                edge = (operation["subscribe"], labels), (step["publish"], sent)
                successors[edge[0]].add(edge[1])
                edges.append((f"{name}.send", *edge))
    components = iter_components(list(successors), lambda message: successors.get(message, ()))
    indexes = {message: index for index, each in enumerate(components) for message in each}
    return {name for name, received, sent in edges if indexes[received] == indexes[sent]}


@pytest.mark.parametrize("seed", [188, 282, 492, 631, 999])
def test_cycle_is_found_behind_the_second_path_to_a_message(seed):
    document = generate_cycle_model(seed)
    found = collect_endless_forwarders(load_document(document).model)
    assert found >= collect_forwarders_on_cycles(document) > set()


def test_forks_equal_the_pairs_of_all_routes():
    answers = []
    for seed in range(40):
        relations = ModelIndex(load_document(generate_route_model(seed)).model).relations
        finder = RouteFinder(relations.profiles, relations.sending_services)
        senders = SharedSenders(finder)
        starts = [Route(f"{name}.handle", 0, (InputField("id"),)) for name in relations.profiles]
        for start, other in itertools.permutations(starts, 2):
            routes = finder.list_routes(start)
            pairs = itertools.product(routes, finder.list_routes(other))
            answers.append(
                any(
                    first.length
                    and first.operation == second.operation
                    and senders._can_send_both(first, second)
                    for first, second in pairs
                )
            )
            assert senders.has_shared_sender(start, other) == answers[-1], seed
            is_upstream = other.operation in {route.operation for route in routes}
            assert has_route_from(finder, start, frozenset([other.operation])) == is_upstream
    assert 20 < sum(answers) < len(answers) - 20
