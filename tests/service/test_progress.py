"""The progress of a run, from the progress of its searches."""

from types import SimpleNamespace

from retrycheck.pipeline.outages import OutageTimer
from retrycheck.service.execution import RunExecution
from retrycheck.service.planner.messages import CheckProgress


def test_state_count_keeps_the_searches_that_have_ended_or_started_again(store):
    execution = RunExecution(
        store.start_run(), {}, lambda: None, has_peer_servers=False, outages=OutageTimer()
    )

    def get_state_count(counts):
        def get_search(key):
            rates = {"states_per_second": 1.0, "frontier_count": 0, "worker_count": 1}
            return SimpleNamespace(state_count=counts[key], **rates)

        execution._get_check_progress = lambda: CheckProgress(2, len(counts), list(counts))
        workers = SimpleNamespace(get_progress=get_search, count_workers=lambda: 2)
        return execution.get_progress(workers).state_count

    observations = [{b"a": 100, b"b": 10}, {b"b": 30}, {b"b": 0}, {b"b": 5}, {}]
    assert list(map(get_state_count, observations)) == [110, 130, 130, 135, 135]
