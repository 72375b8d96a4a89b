"""A summary in place of the operations that a send leads to can only add hazards."""

from retrycheck.lints import fan_out, return_paths
from retrycheck.planner.planner import Planner
from retrycheck.schema.options import RunOptions
from tests.support.models import REPOSITORY_ROOT, load_path


def collect_failed_premises(model):
    plans = Planner("").plan_run(model, RunOptions()).services.values()
    hazards = (hazard for plan in plans for hazard in plan.context.hazards)
    return {(h.operation, h.kind, h.target) for h in hazards if h.reason}


def test_summaries_lose_no_hazard_of_a_race(monkeypatch):
    paths = sorted((REPOSITORY_ROOT / "tests" / "bugs" / "races").rglob("*.yaml"))
    models = [load_path(path).model for path in paths if path.read_text().count("subscribe") > 1]
    listed = list(map(collect_failed_premises, models))
    monkeypatch.setattr(return_paths, "MAX_LISTED_COUNT", 0)
    summarized = list(map(collect_failed_premises, models))
    assert listed != summarized
    assert all(map(set.issubset, listed, summarized))


def test_wide_fan_out_loses_no_faulty_operation(monkeypatch):
    paths = sorted((REPOSITORY_ROOT / "tests" / "bugs" / "dependencies").rglob("*_bug.yaml"))
    models = [load_path(path).model for path in paths if "subscribe" in path.read_text()]

    def list_faulty_operations():
        return [{name for name, _, _ in collect_failed_premises(model)} for model in models]

    followed = list_faulty_operations()
    monkeypatch.setattr(fan_out, "MAX_DELIVERY_COUNT", 0)
    assumed = list_faulty_operations()
    assert followed != assumed
    assert all(map(set.issubset, followed, assumed))
