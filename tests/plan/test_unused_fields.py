"""An optional field of a topic that nothing sets or reads costs no planning, and hides nothing."""

import copy
import itertools
import zlib
from unittest import mock

import pytest

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.pipeline.snapshots import decode_pipeline, encode_pipeline
from retrycheck.planner import planner
from retrycheck.planner.planner import Planner
from retrycheck.planner.unused_fields import PrunedModel, remove_unused_fields
from retrycheck.relations.index import ModelIndex
from retrycheck.report.verification import list_executed_findings, replay_finding
from retrycheck.schema.options import RunOptions
from tests.bugs.test_rewritten_cases import list_case_paths
from tests.support.models import load_document, read_expected_verdicts
from tests.support.random_slices import IS_LONG_MODE
from tests.support.rewrites import read_case
from tests.support.runs import get_verdicts, render_model, run_model

SAMPLE_SIZE = 40
MESSAGE = {"fields": {"id": "string"}, "identity": "id"}
PUBLISH = {"publish": "orders", "values": {"id": "input.id"}}
CHARGE = {"call": "psp", "key": "input.id"}
DOCUMENT = {
    "topics": {"orders": MESSAGE},
    "externals": {"psp": {"idempotency": "by_key", "once_per": "step"}},
    "services": {
        "shop": {"operations": {"place": {"request": MESSAGE, "steps": [PUBLISH]}}},
        "store": {"operations": {"place": {"request": MESSAGE, "steps": [PUBLISH]}}},
        "billing": {"operations": {"charge": {"subscribe": "orders", "steps": [CHARGE]}}},
    },
}
OPTIONAL = {"topics/orders": MESSAGE | {"fields": {"id": "string", "note": {"optional": "string"}}}}
SETS_FIELD = [PUBLISH | {"values": {"id": "input.id", "note": "input.id"}}]
# Each keeps the field.
USES = {
    "set": {"services/shop/operations/place/steps": SETS_FIELD},
    "read": {
        "services/billing/operations/charge/steps": [CHARGE | {"values": {"n": "input.note"}}]
    },
    "ordering": {"runtime/topics/orders": {"ordering": {"key": "note"}}},
    "once_per": {"externals/psp/once_per": "note"},
    "requirement": {
        "services/billing/operations/charge/requires": {"serialization": {"key": "note"}}
    },
    "open": {"topics/orders/open": True},
    "no_publisher": {f"services/{name}/operations/place/steps": [] for name in ("shop", "store")},
}
REQUIRED = {
    "topics/orders": MESSAGE | {"fields": {"id": "string", "note": "string"}},
    **{f"services/{name}/operations/place/steps": SETS_FIELD for name in ("shop", "store")},
}


def load_edit(edit, loader=None):
    document = copy.deepcopy(DOCUMENT)
    for path, value in edit.items():
        *parents, last = path.split("/")
        entries = document
        for name in parents:
            entries[name] = entries = dict(entries.get(name, {}))
        entries[last] = value
    return load_document(document, loader)


def test_new_optional_field_keeps_the_plan_of_each_service():
    loader, shared = ModelLoader(), Planner("")
    base = shared.plan_run(load_edit({}, loader).model, RunOptions())
    with mock.patch.object(planner, "build_service_context") as spy:
        edit = shared.plan_run(load_edit(OPTIONAL, loader).model, RunOptions())
    assert edit.pruned.unused == {"orders": {"note"}}
    assert (edit.services, edit.derivations, spy.call_count) == (base.services, base.derivations, 0)


@pytest.mark.parametrize("use", USES)
def test_used_field_stays(use):
    model = load_edit(OPTIONAL | USES[use]).model
    assert remove_unused_fields(model).model == model


def test_edits_in_any_order_give_the_reports_of_new_pipelines():
    only_shop = REQUIRED | OPTIONAL | {"services/store/operations/place/steps": [PUBLISH]}
    edits = [{}, OPTIONAL, REQUIRED, only_shop, *(OPTIONAL | use for use in USES.values())]
    loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
    reports = [render_model(load_edit(edit), cache=cache) for edit in edits]
    for index in itertools.chain(*itertools.combinations(range(len(edits)), 2)):
        pipeline.forget_earlier_runs()
        loaded = load_edit(edits[index], loader)
        assert render_model(loaded, pipeline=pipeline, cache=cache) == reports[index]


def test_snapshot_after_a_new_optional_field_serves_an_edit():
    loader, pipeline, cache = ModelLoader(), Pipeline(), MemoryCache()
    for edit in ({}, OPTIONAL):
        render_model(load_edit(edit, loader), pipeline=pipeline, cache=cache)
    encoded = encode_pipeline(pipeline)
    for edit in (OPTIONAL, OPTIONAL | USES["read"], {}):
        restored = decode_pipeline(encoded, loaded := load_edit(edit))
        assert restored.is_restored
        assert render_model(loaded, pipeline=restored, cache=cache) == render_model(loaded)


def iter_sampled_paths():
    for path in list_case_paths():
        is_sampled = IS_LONG_MODE or zlib.crc32(path.stem.encode()) % SAMPLE_SIZE == 0
        has_topic = is_sampled and "publish:" in path.read_text() and "no_answer" not in path.parts
        if has_topic and any("/" in name for name in read_expected_verdicts(path)):
            yield pytest.param(path, id=f"{path.parent.name}/{path.stem}")


@pytest.mark.parametrize("path", list(iter_sampled_paths()))
def test_removal_keeps_each_verdict_and_counterexample(path, monkeypatch):
    document = read_case(path).document
    for topic in document["topics"].values():
        topic["fields"]["trace_label"] = {"optional": "string"}
    loaded = load_document(document)
    report = run_model(loaded)
    for obligation in report.obligations:
        for finding in list_executed_findings(obligation):
            replay_finding(ModelIndex(loaded.model), report, obligation, finding)
    monkeypatch.setattr(planner, "remove_unused_fields", lambda m, *_: PrunedModel(m, m, {}, {}))
    assert get_verdicts(report) == get_verdicts(run_model(loaded))
