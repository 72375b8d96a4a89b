"""Under a policy, each kind of edit of the company has the regressions of the plain gate."""

from msgspec.structs import replace

from benchmarks.company import EDIT_KINDS, generate_company, iter_edits
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.comparison.compare import compare_reports
from retrycheck.report.comparison.policy import compare_under_policy
from retrycheck.report.excerpts import open_excerpts
from retrycheck.report.reading import LazyReport
from retrycheck.report.settings import ViewSettings
from retrycheck.schema.policy import Approval, Policy, RunPolicy, Tier
from tests.differential.test_company_reports import render_files

POLICY = Policy({"money": Tier(weakening_approvers=("review",))}, default_tier="money")


def test_every_regression_needs_an_approval_and_an_approval_passes_it():
    company = generate_company(3, 0.02, wide_share=0, has_flows=True)
    loader, pipeline, run = ModelLoader(), Pipeline(), RunPolicy("run", POLICY, "2030-01-01")
    base = render_files(company.files, loader, pipeline, is_base=True)
    edits = filter(None, (next(iter_edits(company, 3, {kind: 1}), None) for kind in EDIT_KINDS))
    kinds = set()
    for edit in edits:
        files = {name: text for name, text in (company.files | edit.changed_files).items() if text}
        report = render_files(files, loader, pipeline)
        whole = [LazyReport(item.join_chunks()) for item in (base, report)]
        expected = {(change.id, change.kind) for change in compare_reports(*whole).regressions}
        for pair in (whole, open_excerpts([base, report])):
            settings = ViewSettings(allow_weakened=True)
            comparison, regressions = compare_under_policy(*pair, run, settings)
            assert {(change.id, change.kind) for change in comparison.regressions} == expected
            approval = Approval("review", "run", 0, tuple(item.id for item in regressions))
            approved = replace(run, approvals=(approval,))
            assert compare_under_policy(*pair, approved, settings)[0].regressions == []
        kinds.update(kind for _, kind in expected)
    assert kinds >= {"worse", "weakened"}
