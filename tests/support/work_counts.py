"""Records the counted work of the planner's analyses."""

import contextlib

from retrycheck.relations import work_limit


def record_work_counts(monkeypatch, *modules):
    """Return a list that gains the count of each `limit_work` that ends in one of `modules`."""
    counts = []

    @contextlib.contextmanager
    def record_work():
        with work_limit.limit_work() as counter:
            yield counter
        counts.append(counter.count)

    for module in modules:
        monkeypatch.setattr(module, "limit_work", record_work)
    return counts
