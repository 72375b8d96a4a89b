"""Long lists of blockers are stored once, and the root causes come first in every format."""

import json

import msgspec
import pytest

from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner import fixpoint
from retrycheck.report import blocker_sets, blockers
from retrycheck.report.comparison import shared_blockers
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.formats import github, junit, markdown, sarif
from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.formats.text import render_text
from retrycheck.report.reading import InvalidReportError, LazyReport, decode_report
from retrycheck.report.view import create_view
from retrycheck.report.web import pages
from tests.support.blocked_models import EDITS, create_blocked_document
from tests.support.runs import get_obligations, render_model

RECEIVER_COUNT, SENDER_COUNT = 12, 5


@pytest.fixture(autouse=True, params=["flat", "nested"])
def layout(request, monkeypatch):
    if request.param == "nested":
        monkeypatch.setattr(blocker_sets, "_MIN_CITATION_COUNT", 1)
    return request.param


@pytest.fixture(scope="module")
def render():
    cache, loader = MemoryCache(), ModelLoader()

    def render(edit=None, pipeline=None, sender_count=SENDER_COUNT):
        document = create_blocked_document(sender_count, RECEIVER_COUNT)
        if edit is not None:
            EDITS[edit](document["services"])
        services = document.pop("services")
        files = {f"{name}.yaml": {"services": {name: each}} for name, each in services.items()}
        files["platform.yaml"] = document
        loaded = loader.load({name: json.dumps(each).encode() for name, each in files.items()})
        return render_model(loaded, cache=cache, pipeline=pipeline).join_chunks()

    return render


def list_all_blockers(monkeypatch):
    for module in (blockers, fixpoint):
        monkeypatch.setattr(module, "MAX_LISTED_BLOCKER_COUNT", 1000)


def test_blocker_is_stored_once_however_many_obligations_it_blocks(render, layout):
    for sender_count in (1, SENDER_COUNT):
        content = render(sender_count=sender_count)
        assert content.count(b'{"goal":"receiver3.add/absorbs_duplicates","verdict"') == 2
        report = json.loads(content)
        (keys,) = report["blocker_sets"].values()
        if layout == "nested":
            (keys,) = (report["shared_blockers"][key]["members"] for key in keys)
        assert len(keys) == RECEIVER_COUNT
        assert {(c["goal"], c["blocked_count"]) for c in report["root_causes"]} == {
            (f"receiver{index}.add/absorbs_duplicates", sender_count)
            for index in range(RECEIVER_COUNT)
        }


def test_readers_get_the_blockers_of_a_set(render, monkeypatch):
    content = render()
    list_all_blockers(monkeypatch)
    expected = {o.id: o.blockers for o in decode_report(render()).obligations}
    assert max(map(len, expected.values())) == RECEIVER_COUNT
    for obligations in (get_obligations(decode_report(content)), LazyReport(content).obligations):
        assert {key: each.blockers for key, each in obligations.items()} == expected


def test_missing_set_is_an_invalid_report(render):
    report = json.loads(render()) | {"blocker_sets": {}}
    with pytest.raises(InvalidReportError, match="lacks the blockers"):
        decode_report(json.dumps(report).encode())


@pytest.mark.parametrize("edit", EDITS)
def test_gate_decides_as_with_whole_lists(render, monkeypatch, edit):
    def list_changes(base, report):
        changes = compare_reports(LazyReport(base), LazyReport(report)).changes
        return [msgspec.structs.replace(change, causes=()) for change in changes]

    base, report = render(), render(edit)
    list_all_blockers(monkeypatch)
    whole_base, whole_report = render(), render(edit)
    expected = list_changes(whole_base, whole_report)
    assert list_changes(base, report) == list_changes(whole_base, report) == expected != []
    assert list_changes(report, base) == list_changes(whole_report, whole_base)


@pytest.mark.parametrize("edit", EDITS)
def test_one_obligation_stands_for_many_with_the_same_new_blockers(render, monkeypatch, edit):
    def list_changes():
        changes = compare_reports(LazyReport(render()), LazyReport(render(edit))).changes
        return {(c.id, c.kind, c.is_regression): c.causes for c in changes}

    every = list_changes()
    monkeypatch.setattr(shared_blockers, "MAX_COMPARED_COUNT", 0)
    few = list_changes()
    assert few.keys() <= every.keys()
    assert {key[1:] for key in few} == {key[1:] for key in every}
    if edit == "new receiver":
        assert [key[0] for key in few if key[0].startswith("sender")] == [
            "sender0.send/idempotency"
        ]
        assert "4 more obligations" in few["sender0.send/idempotency", "worse", True][-1]


def test_further_blocker_leaves_the_bytes_of_the_blocked_obligations_equal(render):
    base, report = (LazyReport(render(edit)) for edit in (None, "new finding"))
    pairs = zip(base.encoded_obligations, report.encoded_obligations, strict=True)
    assert all(old == new for old, new in pairs if b'{"id":"sender' in bytes(new))
    assert len(report.blocker_set_ids.items() - base.blocker_set_ids.items()) == SENDER_COUNT


@pytest.mark.parametrize("edit", EDITS)
def test_warm_pipeline_gives_the_report_of_a_new_one(render, edit):
    pipeline = Pipeline()
    base = render(pipeline=pipeline)
    assert render(edit, pipeline) == render(edit)
    assert render(pipeline=pipeline) == base


def test_accepted_blocker_is_no_root_cause(render):
    goals = [cause["goal"] for cause in json.loads(render("accept"))["root_causes"]]
    assert len(goals) == RECEIVER_COUNT - 1
    assert "receiver3.add/absorbs_duplicates" not in goals


def test_every_format_names_the_root_causes(render):
    view = create_view(render(), None)
    line = f"receiver0.add/absorbs_duplicates is disproven, and blocks {SENDER_COUNT} obligations"
    for content in (render_text(view, Terminal()), markdown.render_report(view)):
        assert 0 < content.index(line.encode()) < content.index(b"receiver0.add/idempotency")
    assert line.encode() in github.render_report(view).splitlines()[0]
    assert all(line.encode() in module.render_report(view) for module in (junit, sarif))
    assert (
        b'"root_causes":[{"goal":"receiver0.add/absorbs'
        in pages.render_report(view).rpartition(b'wording-data">')[2]
    )
