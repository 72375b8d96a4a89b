"""Names the edits and facts behind a changed verdict, from the digests of two reports."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from retrycheck.model.facts import format_fact_value
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport, get_operation_name, iter_cited_operations
from retrycheck.schema.facts import FactPath, FactValue, format_fact_path
from retrycheck.schema.findings import BlockerReport
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

_MAX_LIST_COUNT = 100_000
_SERVICE_DECLARATIONS = ("operation", "request", "table")


class CauseFinder:
    """Lists what differs among the declarations and facts that the checks of an obligation read."""

    def __init__(self, base: LazyReport, report: LazyReport, renames: Renames) -> None:
        self._base, self._report, self._renames = base, report, renames
        self._operation_causes: dict[str, list[str]] = {}
        self._get_blocker_causes = memoize_by_identity(_MAX_LIST_COUNT)(self._list_blocker_causes)

    def load_services(self, obligations: Iterable[ObligationReport]) -> None:
        """Prepare `list_causes` for all of `obligations` at once."""
        items = list(obligations)
        lists = {id(item.blockers): item.blockers for item in items}.values()
        names = {get_service_name(blocker.goal) for blockers in lists for blocker in blockers}
        for item in items:
            names.update(map(get_service_name, iter_cited_operations(replace(item, blockers=()))))
        self._base.load_services(names)
        self._report.load_services(names)

    def list_causes(self, base: ObligationReport, current: ObligationReport) -> tuple[str, ...]:
        if self._base.header.has_findings != self._report.header.has_findings:
            return (self._describe_indirect_cause(),)
        causes = []
        if base.cause in TRANSIENT_CAUSES:
            causes.append(f"the check of the base ended early ({base.cause})")
        if (
            replace(base.requirement, is_default=current.requirement.is_default)
            != current.requirement
        ):
            causes.append("the requirement was edited")
        if base.bounds != current.bounds:
            causes.append("the bounds changed")
        causes += self._list_cited_causes(current, is_old=False)
        causes += self._list_cited_causes(base, is_old=True)
        return tuple(dict.fromkeys(causes)) or (self._describe_indirect_cause(),)

    def _list_cited_causes(self, obligation: ObligationReport, is_old: bool) -> list[str]:
        """Keep the order of `iter_cited_operations`. Many obligations share their blockers."""
        names = list(iter_cited_operations(replace(obligation, blockers=())))
        own_count = int(not is_intent_id(obligation.id))
        return [
            *self._list_causes_of(names[:own_count], is_old),
            *self._get_blocker_causes(obligation.blockers, is_old),
            *self._list_causes_of(names[own_count:], is_old),
        ]

    def _list_blocker_causes(self, blockers: tuple[BlockerReport, ...], is_old: bool) -> list[str]:
        names = dict.fromkeys([get_operation_name(blocker.goal) for blocker in blockers])
        return list(dict.fromkeys(self._list_causes_of(names, is_old)))

    def _list_causes_of(self, names: Iterable[str], is_old: bool) -> list[str]:
        causes = list[str]()
        is_renamed = is_old and self._renames.new_keys
        for name in map(self._renames.rename_operation, names) if is_renamed else names:
            if name not in self._operation_causes:
                self._operation_causes[name] = list(self._iter_operation_causes(name))
            causes += self._operation_causes[name]
        return causes

    def is_edited(self, name: str) -> bool:
        """Return whether the operation `name` differs, or something that its checks read."""
        return bool(self._list_causes_of([name], is_old=False))

    def _iter_operation_causes(self, name: str) -> Iterator[str]:
        if (old_name := self._renames.operations.get(name, name)) != name:
            is_edited = self._renames.old[old_name].shape != self._renames.new[name].shape
            yield f"operation {old_name} was renamed to {name}{' and edited' if is_edited else ''}"
            return
        summaries = (self._report.get_operation(name), self._base.get_operation(name))
        if None in summaries:
            yield f"operation {name} was {'added' if summaries[0] else 'removed'}"
            return
        uses = dict.fromkeys(key for summary in summaries if summary for key in summary.uses)
        yield from self._iter_fact_causes(get_service_name(name), list(uses))
        yield from filter(None, map(self._describe_edit, uses))

    def _describe_edit(self, key: str) -> str | None:
        old, new = self._get_digests(key)
        if old == new:
            return None
        if key.startswith("publishers of "):
            return f"the {key} changed"
        return f"{key} was {'added' if old is None else 'removed' if new is None else 'edited'}"

    def _get_digests(self, key: str) -> tuple[str | None, str | None]:
        """Return the digests in the base and the report, or `None` twice for an equal service."""
        base, report = self._base, self._report
        kind, _, name = key.partition(" ")
        if kind not in _SERVICE_DECLARATIONS:
            return base.digests.get(key), report.digests.get(key)
        service_name = get_service_name(name)
        if base.encoded_services.get(service_name) == report.encoded_services.get(service_name):
            return None, None
        old, new = base.get_service(service_name), report.get_service(service_name)
        return old.digests.get(key) if old else None, new.digests.get(key) if new else None

    def _iter_fact_causes(self, service_name: str, uses: list[str]) -> Iterator[str]:
        old = _collect_facts(self._base, service_name, uses)
        new = _collect_facts(self._report, service_name, uses)
        for path in sorted(old.keys() | new.keys()):
            name = format_fact_path(path)
            if path not in new:
                yield f"{name} was removed (it was {format_fact_value(old[path], path)})"
            elif path not in old:
                yield f"{name} was declared as {format_fact_value(new[path], path)}"
            elif old[path] != new[path]:
                values = " to ".join(format_fact_value(each[path], path) for each in (old, new))
                yield f"{name} changed from {values}"

    def _describe_indirect_cause(self) -> str:
        old, new = self._base.header, self._report.header
        if old.checker_version != new.checker_version:
            return f"the checker changed from {old.checker_version} to {new.checker_version}"
        if old.options.use_rules != new.options.use_rules:
            return "only one of the two runs had --no-rules"
        return "an operation that it depends on indirectly was edited"


def _collect_facts(
    report: LazyReport, service_name: str, uses: list[str]
) -> dict[FactPath, FactValue]:
    """Return the facts of a service about the declarations in `uses`, and about their pools."""
    service = report.get_service(service_name)
    facts = {fact.path: fact.value for fact in service.facts} if service else {}
    operations = {key.removeprefix("operation ") for key in uses if key.startswith("operation ")}
    pools = {facts.get(("operations", name, "pool")) for name in operations}
    is_subscriber = any(key.startswith("publishers of ") for key in uses)

    def is_read(section: str, name: str) -> bool:
        if section == "operations":
            return name in operations
        if section == "pools":
            return name in pools
        if section == "services":
            return True
        if section == "externals":
            return f"external {name}" in uses
        return is_subscriber and (section == "outboxes" or f"topic {name}" in uses)

    return {path: value for path, value in facts.items() if is_read(path[0], path[1])}
