"""Matches findings with the entries of `accept`."""

from retrycheck.model.loader import LoadedModel
from retrycheck.model.steps import iter_steps
from retrycheck.model.targets import collect_namespaces
from retrycheck.report.codes import ACCEPTING_REQUIREMENTS
from retrycheck.schema.findings import CHAIN_KIND, AcceptEntry
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.requirements import get_service_name

_NAMESPACES_OF_KINDS = {
    **dict.fromkeys((CHAIN_KIND, "identity-reused"), "topic"),
    "abandoned-but-applied": "external",
    "early-input": "table",
}


def list_accept_entries(loaded: LoadedModel, operation: str) -> tuple[AcceptEntry, ...]:
    acceptances = loaded.model.services[get_service_name(operation)].acceptances.get(operation, ())
    return tuple(
        AcceptEntry(
            operation,
            item.requirement,
            item.target,
            item.kind,
            item.reason,
            location,
            item.namespace,
            item.expires,
            item.is_expired,
        )
        for item, location in zip(acceptances, loaded.locations[operation].acceptances, strict=True)
    )


class AcceptanceMatcher:
    """`matched` collects every entry that covered a finding."""

    def __init__(self, loaded: LoadedModel) -> None:
        self.matched: set[AcceptEntry] = set()
        self.loaded = loaded

    def find_entry(self, goal_id: str, key: FindingKey) -> AcceptEntry | None:
        """Return the first entry that covers a finding of `<service>.<operation>/<property>`."""
        operation, _, name = goal_id.rpartition("/")
        requirement = ACCEPTING_REQUIREMENTS.get(name, name)
        entries = list_accept_entries(self.loaded, operation)
        covering = [
            entry
            for entry in entries
            if entry.covers(requirement, key) and (key.namespace or self._has_namespace(entry, key))
        ]
        self.matched.update(covering)
        return covering[0] if covering else None

    def _has_namespace(self, entry: AcceptEntry, key: FindingKey) -> bool:
        """Return whether a finding whose `key` has no namespace can be in that of `entry`."""
        if not entry.namespace:
            return True
        if namespace := _NAMESPACES_OF_KINDS.get(key.kind):
            return namespace == entry.namespace
        steps = iter_steps(self.loaded.model.get_operation(entry.operation).steps)
        namespaces = collect_namespaces(steps).get(entry.target)
        return not namespaces or entry.namespace in namespaces
