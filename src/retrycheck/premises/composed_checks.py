"""The check of a slice of several services."""

from msgspec import msgpack
from msgspec.structs import replace

from retrycheck.premises.checks import Check, Layers, Outcome
from retrycheck.schema.values import compute_digest
from retrycheck.slices.assumptions import collect_preset_assumptions
from retrycheck.slices.results import CheckTask, LocalResult
from retrycheck.slices.slices import Slice


class ComposedCheck(Check):
    """Its senders really run, so it has no premise. Its proof consumes every fact of its slice."""

    __slots__ = ()

    def __init__(self, slice_: Slice, layers: Layers, key_salt: str) -> None:
        key = compute_digest((key_salt, replace(slice_, facts=()), layers.use_reductions))
        self._initialize(key, CheckTask(slice_, False, layers.use_reductions, False))

    def __getstate__(self) -> tuple[bytes, bytes]:
        """An unpickled string is no longer the default of its member, so it changes digests."""
        return self.key, msgpack.encode(self.task)

    def __setstate__(self, state: tuple[bytes, bytes]) -> None:
        self._initialize(state[0], msgpack.decode(state[1], type=CheckTask))

    def _initialize(self, key: bytes, task: CheckTask) -> None:
        self.source, self.task, self.key = task.slice, task, key
        self.facts_digest = compute_digest(task.slice.facts)
        self.outcome = None
        self.static_premises = self.possible_premises = frozenset()
        self.memo = {}

    def accepts_result(self, facts_digest: bytes, result: LocalResult) -> bool:
        return facts_digest == self.facts_digest

    def create_outcome(self, result: LocalResult) -> Outcome:
        conditions = collect_preset_assumptions(self.source.facts, result.consumed_facts)
        completed = replace(result, assumptions=tuple(sorted(conditions.union(result.assumptions))))
        return Outcome(self, completed, result, frozenset(), frozenset())
