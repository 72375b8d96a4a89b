"""Traced work as plain values, so that the subscribers of a topic need not trace each other.

A record has what can rule out a repeat, and the path on which to trace that one work again.
"""

import functools
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from itertools import groupby
from typing import NamedTuple

from retrycheck.lints.attempts import (
    Attempt,
    ComputedValue,
    OpaqueValue,
    StepInstance,
    StoredValue,
    TracedValue,
)
from retrycheck.lints.declarations import StepId
from retrycheck.lints.repeated_work import (
    Repeat,
    StoredKey,
    Work,
    collect_key_literals,
    collect_keys,
    map_words,
    map_work,
    select_shared_keys,
)
from retrycheck.model.steps import get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.work_limit import spend_work
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar


class Signature(NamedTuple):
    """Two works that `is_same_work` accepts have equal `key_literals`, and no other `words`.

    `words` has each word that the path sends, with its target and its name. `keys` are those of the
    path that the work of another subscriber can have too. With `admits_any_literals`, this work is
    compared in another way if it is the original.
    """

    key_literals: frozenset[str]
    words: frozenset[tuple[tuple[str, str], Scalar]]
    keys: frozenset[StoredKey]
    admits_any_literals: bool

    def can_be_repeated_by(self, repeat: "Signature") -> bool:
        if self.admits_any_literals:
            return True
        if self.key_literals != repeat.key_literals:
            return False
        return not any(
            name == other_name and word != other_word
            for name, word in self.words
            for other_name, other_word in repeat.words
        )

    def collect_shared_keys(self, other: "Signature") -> set[StoredKey]:
        return select_shared_keys(self.keys & other.keys)


class WorkRecord(NamedTuple):
    path: tuple[StepId, ...]
    column: str
    signature: Signature


# The subscribers whose work of one label has these signatures, each after its rank in the topic.
SubscriberGroups = dict[frozenset[Signature], list[tuple[tuple[str, int], str]]]


def record_work(work: Work, admits_any_literals: bool = False) -> WorkRecord:
    path = work.site.list_path()
    words = (
        ((get_step_target(site.step), name), word)
        for site in path
        for name, word in map_words(site.map_values()).items()
    )
    keys = collect_keys(work.site, {path[0].attempt})
    signature = Signature(
        frozenset(collect_key_literals(work.site.step)),
        frozenset(words),
        frozenset(key for key in keys if not any(map(_is_private, key.parts))),
        admits_any_literals,
    )
    steps = tuple((site.attempt.name, site.step.index) for site in path)
    return WorkRecord(steps, work.column, signature)


def _is_private(value: TracedValue) -> bool:
    """Tell whether `value` belongs to one attempt, so that no other trace has it."""
    if isinstance(value, StoredValue):
        return any(map(_is_private, value.row.key))
    if isinstance(value, ComputedValue):
        return any(map(_is_private, value.operands))
    return isinstance(value, OpaqueValue)


def map_signatures(
    records: Mapping[Hashable, list[WorkRecord]],
) -> dict[Hashable, frozenset[Signature]]:
    """Unlike the records, these outlast an edit that moves a step."""
    return {label: frozenset(r.signature for r in group) for label, group in records.items()}


def group_subscribers(
    signatures: Iterable[tuple[str, Mapping[Hashable, frozenset[Signature]]]],
) -> dict[Hashable, SubscriberGroups]:
    """`signatures` has each subscriber of a topic with its signatures by label."""
    groups: dict[Hashable, SubscriberGroups] = {}
    for service, subscribers in groupby(signatures, lambda item: get_service_name(item[0])):
        for index, (name, by_label) in enumerate(subscribers):
            for label, members in by_label.items():
                group = groups.setdefault(label, {}).setdefault(members, [])
                group.append(((service, index), name))
    return groups


def select_subscribers(
    groups: SubscriberGroups,
    repeats: frozenset[Signature],
    is_reported: Callable[[set[StoredKey]], bool],
) -> list[str]:
    """Return those whose work one of `repeats` can repeat, with shared keys that `is_reported`."""
    spend_work(len(groups))
    members = (
        member
        for originals, group in groups.items()
        if any(
            original.can_be_repeated_by(repeat)
            and is_reported(original.collect_shared_keys(repeat))
            for original in originals
            for repeat in repeats
        )
        for member in group
    )
    return [name for _, name in sorted(members)]


class RecordedWork:
    """Traces the work of records again, for one query."""

    def __init__(self, relations: Relations) -> None:
        self._get_first_attempt = functools.cache(functools.partial(Attempt, relations))
        self._get_work = functools.cache(self._trace_work)

    def iter_repeats(
        self,
        originals: list[WorkRecord],
        repeats: list[WorkRecord],
        is_same: Callable[[Work, Work], bool],
    ) -> Iterator[Repeat]:
        """As `iter_repeats` for one label. It traces a pair only when that is next."""

        def iter_pairs(repeat: WorkRecord, has_shared_keys: bool) -> Iterator[Repeat]:
            spend_work()
            for original in originals:
                keys = original.signature.collect_shared_keys(repeat.signature)
                if bool(keys) == has_shared_keys and original.signature.can_be_repeated_by(
                    repeat.signature
                ):
                    pair = Repeat(self._get_work(original), self._get_work(repeat), keys)
                    yield from [pair] * is_same(pair.first, pair.second)

        for repeat in repeats:
            yield from list(iter_pairs(repeat, True)) or iter_pairs(repeat, False)

    def _trace_work(self, record: WorkRecord) -> Work:
        (name, index), *later_steps = record.path
        attempt = self._get_first_attempt(name)
        site = StepInstance(attempt, attempt.flow.steps[index])
        for name, index in later_steps:
            (attempt,) = site.attempt.list_named_receivers(site.step, [name])
            site = StepInstance(attempt, attempt.flow.steps[index])
        works = (work for group in map_work([site]).values() for work in group)
        return next(work for work in works if work.column == record.column)
