"""The size of the search of a saga, and what it does not depend on."""

import json

import pytest

from benchmarks.flows import iter_models
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner.intent import cuts
from tests.differential.test_composed_search import RecordingExecutor
from tests.support.models import load_document
from tests.support.reports import edit_document
from tests.support.runs import InlineExecutor, run_model
from tests.support.sagas import build_saga


def decide_saga(document, flow="sale"):
    executor = InlineExecutor()
    report = run_model(load_document(document), select=(f"{flow}/*",), executor=executor)
    (task,) = executor.tasks
    return report.obligations[0], task


def test_saga_of_eight_services_with_a_wide_handler_is_proven_in_few_states():
    obligation, task = decide_saga(build_saga(7, is_wide=True))
    assert len({item.name.partition(".")[0] for item in task.slice.peers}) == 8
    assert obligation.verdict == "proven"
    assert obligation.coverage.state_count < 250_000


@pytest.mark.parametrize("seed", [105, 113, 122, 133])
def test_invariant_on_a_wide_handler_needs_none_of_its_shared_rows(seed):
    *_, (_, document) = iter_models(range(seed, seed + 1))
    obligation, _ = decide_saga(document)
    assert obligation.verdict == "proven"
    assert obligation.coverage.state_count < 100_000


@pytest.mark.parametrize(
    "later_step",
    [
        {"insert": "details", "key": ["note", "input.sku"]},
        {"call": "refunds0", "key": ["note", "input.sku"], "values": {"id": "input.order_id"}},
    ],
    ids=["conflict", "refusal"],
)
def test_failure_of_a_removed_step_still_repeats_a_count(later_step):
    """Each retry increments again. Faults alone give at most three counts."""
    document = build_saga(2, is_wide=True)
    stage = document["services"]["stage1"]
    take = {"update": "stock", "key": "input.sku", "set": {"free": "row.free - 1"}}
    document["externals"]["refunds0"] = document["externals"]["refunds0"] | {"on_mismatch": "fail"}
    rules = stage["operations"]["run"]["steps"][0]["transaction"][2:-2]
    request = document["services"]["orders"]["operations"]["start"]["request"]
    take["counts"] = {"supply.taken": "input.order_id"}
    stage["operations"] = {
        "take": {"request": request, "steps": [{"transaction": rules}, take, later_step]}
    }
    document["runtime"]["operations"] = {"stage1.take": {"routing": "round_robin"}}
    document["services"] = {"stage1": stage}
    document["flows"] = {
        "supply": {"key": "order_id", "counters": "taken", "invariant": "row.taken <= 3"}
    }
    obligation, task = decide_saga(document, "supply")
    assert task.slice.composition.abstraction.composition.abstraction is not None
    assert obligation.verdict == "disproven"


def test_fault_in_a_wide_handler_has_the_lines_of_the_model():
    document = build_saga(3, is_wide=True)
    steps = document["services"]["stage1"]["operations"]["run"]["steps"][0]["transaction"]
    steps[-1]["values"]["result"] = "refused"
    obligation, _ = decide_saga(document)
    events = obligation.counterexample.segments[0].events
    (publish,) = (e for e in events if e.kind == "outbox" and e.operation == "stage1.run")
    loaded = load_document(document)
    step_count = len(loaded.locations["stage1.run"].steps)
    assert (obligation.verdict, publish.step.index) == ("disproven", step_count - 1)


def move_counts_to_stock(document):
    operations = document["services"]["stage1"]["operations"]
    *_, take, _, hold, _ = operations["run"]["steps"][0]["transaction"]
    release, branch = operations["undo"]["steps"][0]["transaction"]
    take["counts"], branch["then"][0]["counts"] = hold.pop("counts"), release.pop("counts")


@pytest.mark.parametrize("counts_stock", [False, True])
def test_roots_that_share_a_quantity_are_searched_alone(counts_stock):
    document = build_saga(7, shares_stock=True, is_wide=True)
    if counts_stock:
        move_counts_to_stock(document)
    obligation, _ = decide_saga(document)
    assert obligation.verdict == "proven"
    assert obligation.coverage.state_count < 250_000


def test_flow_about_a_shared_quantity_is_decided_by_the_exact_search():
    document = build_saga(2, shares_stock=True)
    stage = document["services"]["stage1"]
    stage["tables"]["stock"]["initial"] = {"free": 1}
    take = stage["operations"]["run"]["steps"][0]["transaction"][-4]
    take["counts"] = {"supply.taken": "input.sku"}
    document["flows"]["supply"] = {"key": "sku", "counters": "taken", "invariant": "row.taken <= 1"}
    assert decide_saga(document, "supply")[0].verdict == "proven"
    take["where"] = "row.free >= 0"
    assert decide_saga(document, "supply")[0].verdict == "disproven"


def test_roots_that_share_a_row_do_not_multiply_by_the_order_of_their_messages(monkeypatch):
    monkeypatch.setattr(cuts, "_MIN_SAGA_OPERATION_COUNT", cuts.MAX_OPERATION_COUNT)
    obligation, _ = decide_saga(build_saga(3, shares_stock=True))
    assert obligation.verdict == "proven"
    assert obligation.coverage.state_count < 400_000


def test_other_users_of_a_platform_service_leave_the_task_unchanged():
    obligation, task = decide_saga(build_saga(2, platform_user_count=0))
    assert obligation.verdict == "proven"
    assert "screening.check" in task.slice.callees
    assert decide_saga(build_saga(2, platform_user_count=60))[1] == task


def test_user_with_the_same_purpose_joins_the_slice():
    purpose = {"services/user0/operations/run/steps/0/values/purpose": "sale"}
    _, task = decide_saga(edit_document(build_saga(2, platform_user_count=2), purpose))
    names = {item.name for item in task.slice.peers}
    assert "user0.run" in names and "user1.run" not in names


def build_shared_platform(user_count, user_id, user_namespace):
    """All send one purpose. Each odd user gets its `order_id` from a request, by a topic."""
    document = build_saga(2, platform_user_count=user_count)
    services, request = document["services"], {"identity": "order_id"}
    start = services["orders"]["operations"]["start"]["request"]
    start["fields"] = start["fields"] | {"order_id": {"namespace": "orders"}}
    request["fields"] = {"order_id": {"namespace": user_namespace} if user_namespace else "string"}
    for index in range(user_count):
        call = {"call": "screening.check", "values": {"purpose": "'sale'", "id": user_id}}
        operations = {"run": {"request": request, "steps": [call]}}
        if index % 2:
            topic = f"work{index}"
            document["topics"][topic] = request | {"fields": {"order_id": "string"}}
            publish = {"publish": topic, "values": {"order_id": "input.order_id"}}
            operations["start"] = {"request": request, "steps": [publish]}
            operations["run"] = {"subscribe": topic, "steps": [call]}
        services[f"user{index}"]["operations"] = operations
        del document["runtime"]["operations"][f"user{index}.run"]
    return document


def test_users_with_another_namespace_leave_the_task_unchanged():
    obligation, task = decide_saga(build_shared_platform(0, "input.order_id", "returns"))
    assert obligation.verdict == "proven"
    assert "distinct-namespaces" in {item.code for item in obligation.assumptions}
    assert decide_saga(build_shared_platform(120, "input.order_id", "returns"))[1] == task


@pytest.mark.parametrize(
    ("user_id", "namespace"),
    [("input.order_id", "orders"), ("input.order_id", None), ("'all'", "returns")],
)
def test_users_whose_identifier_can_be_that_of_an_order_join_the_slice(user_id, namespace):
    executor = RecordingExecutor()
    loaded = load_document(build_shared_platform(2, user_id, namespace))
    run_model(loaded, select=("sale/*",), executor=executor)
    (task,) = executor.tasks
    assert {"user0.run", "user1.run", "user1.start"} <= {item.name for item in task.slice.peers}


@pytest.mark.parametrize(
    "edit",
    [
        {"services/user1/operations/start/request/fields/order_id": "string"},
        {
            "services/caller": {
                "operations": {
                    "run": {
                        "request": {"fields": {"id": "string"}, "identity": "id"},
                        "steps": [{"call": "user0.run", "values": {"order_id": "input.id"}}],
                    }
                }
            }
        },
    ],
    ids=["removed namespace", "new caller"],
)
def test_edit_that_brings_a_user_into_the_slice_changes_the_task_of_a_warm_pipeline(edit):
    loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
    executor = RecordingExecutor()
    base = json.loads(json.dumps(build_shared_platform(2, "input.order_id", "returns")))
    for document in (base, edit_document(base, edit)):
        loaded = load_document(document, loader)
        run_model(loaded, select=("sale/*",), pipeline=pipeline, cache=cache, executor=executor)
    names = [{item.name for item in task.slice.peers} for task in executor.tasks]
    assert [bool(item & {"user0.run", "user1.run"}) for item in names] == [False, True]


@pytest.mark.parametrize(
    ("step", "is_kept"),
    [
        ({"insert": "details", "key": ["note", "input.sku"], "on_conflict": "ignore"}, False),
        ({"publish": "audit", "values": {"order_id": "fresh()", "sku": "input.sku"}}, False),
        ({"call": "scores"}, False),
        ({"insert": "details", "key": ["note", "input.sku"]}, True),
        (
            {"call": "refunds0", "key": ["note", "input.sku"], "values": {"id": "input.order_id"}},
            True,
        ),
        ({"delete": "holds", "key": "input.order_id"}, True),
    ],
    ids=["ignored insert", "other topic", "query", "conflict", "refusal", "observed row"],
)
def test_added_step_changes_the_task_only_if_it_can_influence_a_count(step, is_kept):
    document = build_saga(2)
    _, task = decide_saga(document)
    document["services"]["stage1"]["operations"]["run"]["steps"].insert(0, step)
    assert (decide_saga(document)[1] != task) == is_kept
