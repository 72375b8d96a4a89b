"""A check that is repeated without deferred facts can end early, and needs no further premise."""

import random

import pytest

from benchmarks.company.costly.onboarding import Saga, build_staged_saga
from retrycheck.slices.results import create_unknown
from tests.support.models import load_document
from tests.support.runs import InlineExecutor, get_obligations, run_model


class UnfinishedExecutor(InlineExecutor):
    """Ends the replay of each callee early, and each check that is repeated because of that."""

    def __init__(self, cause):
        super().__init__()
        self.cause, self.repeated_count = cause, 0

    async def run_check(self, task_key, task):
        is_repeated = not task.use_rules and task.slice.goal.property == "recoverability"
        self.repeated_count += is_repeated
        if is_repeated or task.slice.goal.property == "result_replay":
            return create_unknown(self.cause, "The check ended early.")
        return await super().run_check(task_key, task)


@pytest.mark.parametrize("cause", ["deadline", "limit"])
def test_poller_is_unknown_if_its_repeated_check_ends_early(cause):
    document = build_staged_saga(Saga("hr", 4, random.Random(3)), calls_per_phase=2)
    document["externals"] = {"statsd": {"idempotency": "none", "once_per": "step"}}
    executor, obligation_id = UnfinishedExecutor(cause), "hr_onboarding.revert_case/recoverability"
    report = run_model(load_document(document), executor=executor, select=(obligation_id,))
    assert executor.repeated_count > 0
    assert get_obligations(report)[obligation_id].verdict == "unknown"
