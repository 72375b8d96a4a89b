"""The value-flow analysis: it misses no collision, and its work follows the model and the edit."""

import itertools
import json
import random
from collections import defaultdict

import pytest

from retrycheck.model.loader import ModelLoader
from retrycheck.relations import value_flow
from retrycheck.relations.collisions import UNKNOWN_PARTNER
from retrycheck.relations.index import ModelIndex
from tests.support.models import load_document
from tests.support.random_routes import (
    FIELDS,
    generate_forwarding_model,
    generate_route_model,
    generate_service,
)
from tests.support.runs import get_obligations, run_model

MAX_HOP_COUNT = 4


def load_model(document, loader=None):
    return (loader or ModelLoader()).load({"model.yaml": json.dumps(document).encode()}).model


@pytest.fixture
def edge_counts(monkeypatch):
    """The number of edges of each graph whose fixpoint is computed."""
    counts = []

    class CountedFlow(value_flow.ValueFlow):
        def __init__(self, graph, groups):
            counts.append(graph.edge_count)
            super().__init__(graph, groups)

    monkeypatch.setattr(value_flow, "ValueFlow", CountedFlow)
    return counts


def iter_sent_messages(document, topic, message, hop_count=MAX_HOP_COUNT):
    """Run the subscribers of `topic`. Yield each topic, operation and message that follows."""

    def evaluate(expression):
        names = {"a": "a", "b": "b", "fresh": object}
        return eval(str(expression).replace("input.", ""), names, message)

    for name, service in document["services"].items() if hop_count else ():
        operation = service["operations"]["handle"]
        steps = operation["steps"] if operation["subscribe"] == topic else []
        if steps and "if" in steps[0]:
            steps = steps[0]["then" if evaluate(steps[0]["if"]) else "else"]
        for step in (step for step in steps if "publish" in step):
            sent = {field: evaluate(value) for field, value in step["values"].items()}
            yield step["publish"], f"{name}.handle", sent
            yield from iter_sent_messages(document, step["publish"], sent, hop_count - 1)


def iter_real_collisions(document):
    """Yield each two operations, with their topic, that collide for one input from outside."""
    for root, kind, amount in itertools.product(document["topics"], FIELDS["kind"], (0, 100)):
        first = {"id": "first", "ref": "second", "kind": kind, "amount": amount}
        by_identity = defaultdict(list)
        for topic, operation, message in iter_sent_messages(document, root, first):
            identity = document["topics"][topic]["identity"]
            key = [message[name] for name in ([identity] if identity == "id" else identity)]
            by_identity[topic, *key].append((operation, message))
        for (topic, *_), sent in by_identity.items():
            for (name, message), (other, other_message) in itertools.combinations(sent, 2):
                if name != other and message != other_message:
                    yield frozenset(((topic, name), (topic, other)))


def test_each_collision_of_an_execution_is_found():
    collision_count = 0
    for seed in range(300):
        document = generate_route_model(seed)
        collisions = ModelIndex(load_model(document)).relations.identity_collisions
        found = {(c.name, each.operation) for c in collisions for each in collisions[c]}
        real = set(iter_real_collisions(document))
        assert not any(map(found.isdisjoint, real)), seed
        collision_count += len(real)
    assert collision_count > 100


@pytest.mark.parametrize("max_edge_count", [value_flow.MAX_EDGE_COUNT, 40])
def test_collisions_after_edits_equal_those_of_a_new_index(monkeypatch, max_edge_count):
    monkeypatch.setattr(value_flow, "MAX_EDGE_COUNT", max_edge_count)
    monkeypatch.setattr(value_flow, "_MAX_UNSPLIT_SERVICE_COUNT", 1)
    rng, loader, partners = random.Random(1), ModelLoader(), set()
    document = generate_route_model(1, topic_count=10, service_count=14)
    indexes = [None]
    for _ in range(120):
        document["services"][f"s{rng.randrange(14)}"] = generate_service(rng, 10)
        model = load_model(document, loader)
        indexes.append(ModelIndex(model, previous=rng.choice(indexes[-3:])))
        updated, expected = indexes[-1].relations, ModelIndex(model).relations
        assert updated.identity_collisions == expected.identity_collisions
        assert updated.shared_keys == expected.shared_keys
        partners.update(*(each.values() for each in expected.identity_collisions.values()))
    assert len(partners) > 10
    assert (UNKNOWN_PARTNER in partners) == (max_edge_count == 40)


def test_call_that_moves_to_another_external_depends_on_its_senders_there():
    def build_service(topic, step):
        return {"operations": {"run": {"subscribe": topic, "steps": [step]}}}

    def build_caller(topic, external):
        call = {"call": external, "key": "input.id", "values": {"kind": topic}}
        return build_service(topic, call)

    def build_publisher(topic, field):
        return build_service("root", {"publish": topic, "values": {"id": f"input.{field}"}})

    root = {"fields": {name: {"namespace": name} for name in "ab"}, "identity": ["a", "b"]}
    topics = {name: {"fields": {"id": "string"}, "identity": "id"} for name in ("t1", "t2", "t3")}
    externals = {name: {"idempotency": "by_key"} for name in ("old", "new")}
    index, loader, found = None, ModelLoader(), []
    for external, field in (("old", "a"), ("new", "a"), ("new", "b")):
        services = {
            "p1": build_publisher("t1", field),
            "p2": build_publisher("t2", "b"),
            "s1": build_caller("t1", external),
            "s2": build_caller("t2", "new"),
            "s3": build_caller("t3", "old"),
        }
        document = {"topics": topics | {"root": root}, "externals": externals, "services": services}
        index = ModelIndex(load_model(document, loader), previous=index)
        found.append(list(index.relations.shared_keys))
    assert found == [["old"], [], ["new"]]


@pytest.mark.parametrize("has_cycles", [False, True])
def test_graph_has_three_edges_for_each_handler_whatever_its_literals(edge_counts, has_cycles):
    document = generate_forwarding_model(600, 20, has_cycles, has_own_literals=True)
    collisions = ModelIndex(load_model(document)).relations.identity_collisions
    assert 600 < sum(edge_counts) <= 3 * 600
    assert all(UNKNOWN_PARTNER not in each.values() for each in collisions.values())
    assert sum(map(len, collisions.values())) > 550


def test_edit_repeats_only_the_analysis_of_the_channels_downstream(edge_counts):
    document, loader = generate_forwarding_model(200, 20, has_cycles=False), ModelLoader()
    for index in range(3):
        document["topics"][f"side_{index}"] = {"fields": FIELDS, "identity": "id"}
    values = {name: f"input.{name}" for name in FIELDS}
    for index in range(2):
        steps = [{"publish": f"side_{index + 1}", "values": values}]
        operations = {"relay": {"subscribe": f"side_{index}", "steps": steps}}
        document["services"][f"relay_{index}"] = {"operations": operations}
    shortcut = {"subscribe": "side_0", "steps": [{"publish": "side_2", "values": values}]}
    document["services"]["shortcut"] = {"operations": {"relay": shortcut}}
    base = ModelIndex(load_model(document, loader))
    edge_counts.clear()
    document["services"]["relay_0"]["operations"]["relay"]["steps"][0]["values"] = values | {
        "id": "input.ref"
    }
    ModelIndex(load_model(document, loader), previous=base)
    assert edge_counts == [3]


def test_edit_that_keeps_the_sends_repeats_no_fixpoint(edge_counts):
    document, loader = generate_forwarding_model(200, 20, has_cycles=True), ModelLoader()
    base = ModelIndex(load_model(document, loader))
    edge_counts.clear()
    steps = document["services"]["service_0"]["operations"]["handle"]["steps"]
    steps.append({"read": "loads", "key": "input.load_id", "as": "load"})
    ModelIndex(load_model(document, loader), previous=base)
    assert edge_counts == []


def test_routes_that_permute_an_identity_end_at_the_limit(monkeypatch):
    monkeypatch.setattr(value_flow, "MAX_EDGE_COUNT", 2000)
    names = [f"part_{index}" for index in range(12)]
    orders = {"rotate": names[1:] + names[:1], "swap": names[1::-1] + names[2:]}
    topic = {"fields": dict.fromkeys([*names, "note"], "string"), "identity": names}
    services = {}
    for service, order in orders.items():
        values = {name: f"input.{source}" for name, source in zip(names, order, strict=True)}
        steps = [{"publish": "events", "values": values | {"note": "input.note"}}]
        services[service] = {"operations": {"handle": {"subscribe": "events", "steps": steps}}}
    loaded = load_document({"topics": {"events": topic}, "services": services})
    obligation = get_obligations(run_model(loaded))["swap.handle/idempotency"]
    assert obligation.verdict == "unknown"
    assert "limit" in {blocker.cause for blocker in obligation.blockers}
