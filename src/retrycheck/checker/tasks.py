"""The resumable form of a check, which lets a scheduler spread its searches over workers."""

from retrycheck.schema.values import Value
from retrycheck.slices.engines import SearchEngine, TaskResult
from retrycheck.slices.results import LocalResult
from retrycheck.slices.searches import ScenarioSearch, SearchResult, SearchTask

# What a resumption does not repeat: a search, or the encoded result of a step of `memoize_step`.
CompletedWork = SearchResult | bytes


class PendingSearch(Value, frozen=True):
    """A check that spent its budget in `scenario_search`, whose key is `key`.

    `results` took `search_seconds`. The scheduler runs `tasks` and their subtasks, adds the result
    under `key` to `completed_searches`, and runs the check again with that mapping. This process
    can go on with `engine`. `interim_result` is the disproof that stands if the check ends here.
    """

    key: bytes
    scenario_search: ScenarioSearch
    engine: SearchEngine
    results: list[TaskResult]
    tasks: list[SearchTask]
    completed_searches: dict[bytes, CompletedWork]
    search_seconds: float
    interim_result: LocalResult | None = None
