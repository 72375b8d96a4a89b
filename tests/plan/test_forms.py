"""The lints of a form cost what it changes, and find what they would find on it alone."""

import copy
import itertools
import math
from unittest import mock

import pytest

from benchmarks.company import generate_company, iter_edits
from retrycheck.lints.queries import run_query
from retrycheck.model.loader import ModelLoader
from retrycheck.model.type_channels import format_type_suffixes
from retrycheck.pipeline.run import Pipeline
from retrycheck.pipeline.snapshots import decode_pipeline, encode_pipeline
from retrycheck.planner import forked_queries
from retrycheck.planner.planner import Planner
from retrycheck.planner.typed_hazards import FORMS
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.views import DerivedRelations
from retrycheck.schema.options import RunOptions
from tests.support.models import load_document
from tests.support.runs import render_model

FIELDS = {"id": "string", "order_id": "string", "action": ["pay", "cancel"], "amount": "int"}
MESSAGE = {"fields": FIELDS, "identity": "id"}
TABLE = {"key": "id", "columns": {"total": "int"}, "initial": "present"}
SENT = {name: f"input.{name}" for name in FIELDS}


def set_total(table, value):
    return {"update": table, "key": "input.order_id", "set": {"total": value}}


def subscribe(*steps):
    return {"subscribe": "commands", "steps": list(steps)}


SELECTING = subscribe(
    {
        "if": "input.action == 'pay'",
        "then": [set_total("orders", "input.amount")],
        "else": [set_total("orders", "0")],
    }
)
LOCKED_INCREMENT = {
    "transaction": [
        {"read": "totals", "key": "input.order_id", "for_update": True, "as": "current"},
        set_total("totals", "current.total + input.amount"),
    ]
}
DOCUMENT = {
    "topics": {"commands": MESSAGE},
    "services": {
        "orders": {"tables": {"orders": TABLE}, "operations": {"handle": SELECTING}},
        "audit": {
            "tables": {"copies": TABLE},
            "operations": {"copy": subscribe(set_total("copies", "input.amount"))},
        },
        "relay": {"operations": {"forward": subscribe({"call": "ledger.add", "values": SENT})}},
        "ledger": {
            "tables": {"totals": TABLE},
            "operations": {"add": {"request": MESSAGE, "steps": [LOCKED_INCREMENT]}},
        },
        "router": {
            "tables": {"orders": TABLE},
            "operations": {
                "forward": subscribe({"call": "router.handle", "values": SENT}),
                "handle": {"request": MESSAGE, "steps": SELECTING["steps"]},
            },
        },
        "shop": {
            "operations": {
                "pay": {
                    "request": MESSAGE,
                    "steps": [{"publish": "commands", "values": SENT | {"action": "'pay'"}}],
                }
            }
        },
    },
}


@pytest.fixture(autouse=True)
def run_queries_in_process(monkeypatch):
    monkeypatch.setattr(forked_queries, "TRIAL_SECONDS", math.inf)


def edit_document(path, value):
    """`None` deletes the entry at `path`."""
    entries = document = copy.deepcopy(DOCUMENT)
    *parents, last = path.split("/")
    for name in parents:
        entries = entries.setdefault(name, {})
    if value is None:
        del entries[last]
    else:
        entries[last] = value
    return document


def iter_documents():
    yield DOCUMENT
    for name in DOCUMENT["services"].keys() - {"ledger"}:
        yield edit_document(f"services/{name}", None)
    yield edit_document("services/orders/operations/handle", subscribe(set_total("orders", "1")))
    yield edit_document("services/ledger/operations/add/steps", [set_total("totals", "1")])
    yield edit_document("services/ledger/operations/add/request/identity", "order_id")
    yield edit_document(
        "services/shop/operations/pay/steps", [{"publish": "commands", "values": SENT}]
    )
    filtered = {"if": "input.action == 'pay'", "then": {"call": "ledger.add", "values": SENT}}
    yield edit_document("services/relay/operations/forward", subscribe(filtered))
    for values in (SENT, SENT | {"amount": 1}):
        adapter = {"request": MESSAGE, "steps": {"call": "ledger.add", "values": values}}
        document = edit_document("services/gateway/operations/add", adapter)
        document["services"]["relay"]["operations"]["forward"]["steps"][0]["call"] = "gateway.add"
        yield document
    yield edit_document("topics/commands", {"fields": FIELDS, "identity": ["id", "action"]})
    for name in ("orders.handle", "relay.forward"):
        yield edit_document(f"runtime/operations/{name}", {"delivery": "at_least_once"})
    for key in ("action", "order_id"):
        yield edit_document("runtime/topics/commands", {"ordering": {"key": key}})


def assert_forms_equal_separate_ones(plan):
    """Return the number of queries that the forms share with the declared model."""
    shared_count = 0
    for form, (written, typed) in zip(FORMS, plan.forms, strict=True):
        expected = form.write(ModelIndex(plan.index.model), None)
        assert (written.model, written.linted_services) == (
            expected.model,
            expected.linted_services,
        )
        assert set(typed.derivations if typed else ()) == expected.linted_services
        derived = DerivedRelations(ModelIndex(expected.model).relations, None, set())
        for service, derivation in typed.derivations.items() if typed else ():
            for name, queries in derivation.queries.items():
                declared = plan.derivations[service].queries.get(name, ())
                shared_count += sum(a is b for a, b in zip(queries, declared, strict=False))
                for index, query in enumerate(queries):
                    alone = run_query(derived, name, index)
                    assert query.hazards == alone.hazards
                    # The index of a form has no collisions.
                    assert not {"identity_collisions", "shared_keys"} & {
                        part for subject in query.reads for part in subject[:2]
                    }
    return shared_count


def test_forms_after_edits_of_their_inputs_equal_separate_ones():
    loader, planner = ModelLoader(), Planner("")
    models = [load_document(document, loader).model for document in iter_documents()]
    assert all(state.plan for state in planner.plan_run(models[0], RunOptions()).forms)
    for model in (*models, *reversed(models), *models[::2]):
        planner.forget_earlier_runs()
        assert_forms_equal_separate_ones(planner.plan_run(model, RunOptions()))


@pytest.mark.parametrize("shape", ["has_flows", "is_tangled"])
def test_forms_after_pull_requests_equal_separate_ones(shape):
    company = generate_company(seed=3, scale=0.04, wide_share=0, **{shape: True})
    loader, planner = ModelLoader(), Planner("")
    for edit in itertools.islice(iter_edits(company, seed=3), 10):
        planner.forget_earlier_runs()
        plan = planner.plan_run(loader.load(company.files | edit.changed_files).model, RunOptions())
        assert assert_forms_equal_separate_ones(plan) > 0


def test_snapshot_survives_the_error_of_a_derived_relation():
    """To compare an entry, a form can compute it for a step that it does not have."""
    loaded, pipeline = load_document(DOCUMENT), Pipeline()
    render_model(loaded, pipeline=pipeline)
    key = ("_list_outputs", "orders.absent")
    assert isinstance(pipeline.latest_plan.derived.get_entry(key).values, KeyError)
    restored = decode_pipeline(encode_pipeline(pipeline), loaded)
    assert restored.is_restored
    with pytest.raises(KeyError):
        restored.latest_plan.derived.get_values(key)


def list_split_operations(document):
    split = Planner("").plan_run(load_document(document).model, RunOptions()).forms[0].plan
    names = (name for each in split.derivations.values() for name in each.queries)
    return sorted(map(format_type_suffixes, names))


def test_selector_does_not_repeat_the_lints_of_unrelated_subscribers():
    counts = []
    for count in (1, 10):
        document = copy.deepcopy(DOCUMENT)
        document["services"] |= {f"audit{i}": DOCUMENT["services"]["audit"] for i in range(count)}
        planner = Planner("")
        with mock.patch.object(forked_queries, "run_query", wraps=run_query) as spy:
            plan = planner.plan_run(load_document(document).model, RunOptions())
        counts.append(sum(call.args[0] is not plan.derived for call in spy.call_args_list))
    assert 0 < counts[1] <= counts[0]


def test_copies_beside_a_selecting_peer_are_linted():
    assert not any(name.startswith("audit.") for name in list_split_operations(DOCUMENT))
    peer = subscribe(set_total("orders", "1"))
    names = list_split_operations(edit_document("services/orders/operations/peer", peer))
    assert {"orders.peer[pay]", "orders.peer[cancel]", "relay.forward[pay]"} <= set(names)


def list_resend_targets(shared_steps, paying_steps, cancelling_steps):
    """`audit.copy` claims a row, and is split only by the selector of `orders.handle`."""
    claim = {"update": "copies", "key": "input.order_id", "set": {"total": "1"}}
    claim |= {"where": "row.total == 0", "as": "is_claimed"}
    branch = {"if": "input.action == 'pay'", "then": paying_steps, "else": cancelling_steps}
    steps = [claim, {"if": "is_claimed", "then": [branch, *shared_steps]}]
    document = edit_document("services/audit/operations/copy", subscribe(*steps))
    document["externals"] = {"psp": {"idempotency": "by_key"}}
    document["services"]["payments"] = {
        "operations": {
            "charge": {
                "subscribe": "charges",
                "steps": [
                    {"call": "psp", "key": "input.id", "values": {"order": "input.order_id"}}
                ],
            }
        }
    }
    document["topics"]["charges"] = {
        "fields": {"id": "string", "order_id": "string"},
        "identity": "id",
    }
    plan = Planner("").plan_run(load_document(document).model, RunOptions())
    return {
        h.target for h in plan.services["audit"].context.hazards if h.reason.endswith("[resend]")
    }


def test_send_that_two_copies_share_is_no_resend():
    send = {"publish": "charges", "values": {"id": "fresh()", "order_id": "input.order_id"}}
    release = [set_total("copies", "0")]
    note = {"call": "psp", "key": ["note", "input.id"], "bookkeeping": True}
    assert list_resend_targets([send, *release], [note], []) == set()
    assert list_resend_targets([send], release, []) == {"psp"}
    assert list_resend_targets([], [send, *release], [send]) == {"psp"}
