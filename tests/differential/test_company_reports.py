"""After each kind of edit of the company, a warm pipeline gives the report of a new one."""

import pytest

from benchmarks.company import EDIT_KINDS, generate_company, iter_edits
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.run import Pipeline
from retrycheck.planner import fixpoint
from retrycheck.report import blocker_sets, blockers
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.excerpts import open_excerpts
from retrycheck.report.reading import LazyReport
from tests.support.drawn_results import DrawingExecutor
from tests.support.runs import ForgetfulCache, render_model

SCALE = 0.02
SHAPES = {"tangled": {"is_tangled": True}, "flows": {"has_flows": True}}


def render_files(files, loader, pipeline, is_base=False):
    return render_model(
        loader.load(files, is_base),
        pipeline=pipeline,
        cache=ForgetfulCache(),
        executor=DrawingExecutor(failure_rate=0.05),
        is_base=is_base,
    )


@pytest.mark.parametrize("shape", SHAPES)
def test_incremental_report_equals_fresh_report(shape, monkeypatch):
    for module in (fixpoint, blockers):
        monkeypatch.setattr(module, "MAX_LISTED_BLOCKER_COUNT", 2)
    monkeypatch.setattr(blocker_sets, "_MIN_CITATION_COUNT", 2)
    monkeypatch.setattr(blocker_sets, "_MIN_SAVED_COUNT", 1)
    company = generate_company(3, SCALE, wide_share=0, **SHAPES[shape])
    loader, pipeline = ModelLoader(), Pipeline()
    base = render_files(company.files, loader, pipeline, is_base=True)
    whole_base = LazyReport(base.join_chunks())
    edits = [next(iter_edits(company, 3, {kind: 1}), None) for kind in EDIT_KINDS]
    assert sum(map(bool, edits)) > 12
    for edit in filter(None, edits):
        files = {name: text for name, text in (company.files | edit.changed_files).items() if text}
        report = render_files(files, loader, pipeline)
        assert report.chunks == render_files(files, ModelLoader(), Pipeline()).chunks, edit.kind
        expected = compare_reports(whole_base, LazyReport(report.join_chunks()))
        assert compare_reports(*open_excerpts([base, report])) == expected, edit.kind
    assert render_files(company.files, loader, pipeline).chunks == base.chunks
    assert shape != "tangled" or b'"members":[' in base.join_chunks()
