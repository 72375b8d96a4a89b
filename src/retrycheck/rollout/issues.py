"""Lists what keeps the obligations of a report from being proven, where reports differ."""

import functools
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec

from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.findings import BlockerReport, FindingReport
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name

# One fault often has several of these kinds, and another one in a model of two releases.
_FAMILIES = {
    "duplicate": ("duplicate-work", "surplus-work", "repeated-message", "identity-reused"),
    "loss": ("lost-work", "dropped-input", "required-step-skipped", "unfinished-row"),
    "stuck": ("never-completes", "always-fails", "deadlock"),
    "race": (
        *("stale-read", "unnoticed-miss", "blind-overwrite", "interleaved-read-back"),
        *("outdated-copy", "interleaved-effects", "out-of-order"),
    ),
}
_FAMILIES_BY_KIND = {kind: family for family, kinds in _FAMILIES.items() for kind in kinds}
_DECODER = msgspec.json.Decoder(ObligationReport)

_Decode = Callable[[bytes], ObligationReport]


class Issue(NamedTuple):
    """A finding of `goal`, or else the `cause` for which its check is unknown.

    `obligation` is one that it keeps from being proven. `finding` is set if that has the execution.
    """

    goal: str
    obligation: ObligationReport
    key: FindingKey | None = None
    finding: FindingReport | None = None
    is_certain: bool = False
    cause: str | None = None
    check_digest: str = ""

    @property
    def operation(self) -> str:
        return get_operation_name(self.goal)

    @property
    def family(self) -> str:
        return get_family(self.key.kind) if self.key else ""


def get_family(kind: str) -> str:
    return _FAMILIES_BY_KIND.get(kind, kind)


def is_collision_of_keys(issue: Issue, targets: Collection[str]) -> bool:
    """Tell whether `issue` needs the old key of one input to be the new key of another.

    `targets` are the externals whose keys change. Keys from other sources are assumed to differ.
    """
    if issue.finding is None or issue.family not in ("stuck", "key-collision"):
        return False
    calls = (e for e in issue.finding.segments[-1].events if e.kind in ("call", "fail"))
    return len({event.input_index for event in calls if event.target in targets}) > 1


def create_decoder() -> _Decode:
    """Most obligations that differ in the model of both releases are equal in the two releases."""
    return functools.cache(_DECODER.decode)


def list_differing_issues(
    reports: Sequence[LazyReport],
    names: Collection[str],
    decode_obligation: _Decode = _DECODER.decode,
) -> list[list[Issue]]:
    """Return the issues of the operations `names`, and of the obligations that differ.

    The first of `reports` is that of both releases, and the second the edit's. Thousands of
    obligations can share a thousand blockers. So the first list omits the findings of a blocker
    that the edit has too, and each other list has a blocker once.
    """
    contents = [list(map(bytes, report.encoded_obligations)) for report in reports]
    shared = set(contents[0]).intersection(*contents[1:])
    set_ids = [report.blocker_set_ids.items() for report in reports]
    reblocked_ids = sorted({name for other in set_ids[1:] for name, _ in set_ids[0] ^ other})
    mixed, *others = (
        _Differences(
            report,
            map(decode_obligation, (item for item in items if item not in shared)),
            reblocked_ids,
            names,
        )
        for report, items in zip(reports, contents, strict=True)
    )
    known_blockers = [other.map_blockers() for other in others]
    return [
        list(mixed.iter_new_issues({b for b in known_blockers[0] if b.cause is None})),
        *(
            [
                *(issue for item in each.obligations for issue in _iter_own_issues(item)),
                *(issue for pair in blockers.items() for issue in _iter_blocker_issues(*pair)),
            ]
            for each, blockers in zip(others, known_blockers, strict=True)
        ),
    ]


class _Differences:
    """`obligations` differ in more than their blockers, or are in the service of one of `names`.

    Only for those can the obligation decide which operation a blocker is attributed to.
    """

    def __init__(
        self,
        report: LazyReport,
        differing: Iterable[ObligationReport],
        reblocked_ids: Sequence[str],
        names: Collection[str],
    ) -> None:
        self._report, services = report, set(map(get_service_name, names))
        self._services = services
        # Their long lists of blockers stay unresolved.
        found = {item.id: item for item in differing}
        ids = [name for name in reblocked_ids if name in report.blocker_set_ids]
        found |= {n: self._find_obligation(n) for n in ids if get_service_name(n) in services}
        found = dict(sorted(found.items()))
        for name in names:
            found |= report.find_obligations(name)
        self.obligations = list(found.values())
        self._other_ids = [name for name in ids if name not in found]

    def map_blockers(self) -> dict[BlockerReport, ObligationReport]:
        """Return each blocker with any obligation, which saves decoding the one that it blocks."""
        seen = set[str]()
        blockers = {b: item for item in self.obligations for b in self._list_blockers(item, seen)}
        others = [blocker for _, further in self._iter_other_blockers() for blocker in further]
        return (
            blockers | dict.fromkeys(others, self._find_obligation(self._other_ids[0]))
            if others
            else blockers
        )

    def iter_new_issues(self, known: set[BlockerReport]) -> Iterator[Issue]:
        """List a blocker only once for all obligations that cannot affect its attribution."""
        excluded, seen, lists = set(known), set[str](), dict[object, list[BlockerReport]]()
        for item in self.obligations:
            yield from _iter_own_issues(item)
            if item.findings or get_service_name(get_operation_name(item.id)) in self._services:
                if (key := self._report.blocker_set_ids.get(item.id, item.id)) not in lists:
                    lists[key] = [b for b in self._list_blockers(item, set()) if b not in known]
                blockers = lists[key]
            else:
                blockers = [b for b in self._list_blockers(item, seen) if b not in excluded]
                excluded.update(blockers)
            yield from (i for blocker in blockers for i in _iter_blocker_issues(blocker, item))
        for name, further in self._iter_other_blockers():
            for blocker in (blocker for blocker in further if blocker not in known):
                yield from _iter_blocker_issues(blocker, self._find_obligation(name))

    def _list_blockers(self, item: ObligationReport, seen: set[str]) -> Sequence[BlockerReport]:
        """Omit those of a long list that an earlier call with `seen` has returned."""
        if item.id not in self._report.blocker_set_ids:
            return item.blockers
        return sorted(self._report.iter_further_blockers(item.id, seen), key=lambda b: b.goal)

    def _iter_other_blockers(self) -> Iterator[tuple[str, list[BlockerReport]]]:
        seen = set[str]()
        for name in self._other_ids:
            if further := list(self._report.iter_further_blockers(name, seen)):
                yield name, further

    def _find_obligation(self, obligation_id: str) -> ObligationReport:
        return self._report.find_obligations(get_operation_name(obligation_id))[obligation_id]


def _iter_own_issues(obligation: ObligationReport) -> Iterator[Issue]:
    own = Issue(obligation.id, obligation, check_digest=obligation.check_digest)
    for finding in obligation.findings:
        yield own._replace(key=finding.key, finding=finding, is_certain=finding.semantics == "must")
    if obligation.check_cause is not None:
        yield own._replace(cause=obligation.check_cause)
    elif obligation.verdict != "proven" and not (obligation.findings or obligation.blockers):
        yield own._replace(cause=obligation.cause or "unconfirmed")


def _iter_blocker_issues(blocker: BlockerReport, obligation: ObligationReport) -> Iterator[Issue]:
    goal, digest = blocker.goal, blocker.check_digest
    for key in (*blocker.findings, *blocker.accepted_findings):
        yield Issue(goal, obligation, key, check_digest=digest)
    if blocker.cause is not None:
        yield Issue(goal, obligation, cause=blocker.cause, check_digest=digest)
