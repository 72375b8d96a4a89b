"""Matches findings with the entries of `accept`."""

from retrycheck.model.loader import LoadedModel
from retrycheck.schema.findings import AcceptEntry
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.requirements import get_service_name

# An operation accepts the findings of what others need of it under this requirement.
_ACCEPTING_REQUIREMENTS = {
    "absorbs_duplicates": "idempotency",
    "keeps_identity": "idempotency",
    "repeats_test": "race_freedom",
    "ends_calls": "recoverability",
    "publishes_late": "recoverability",
    "orders_locks": "recoverability",
    "separates_keys": "recoverability",
}


def list_accept_entries(loaded: LoadedModel, operation: str) -> tuple[AcceptEntry, ...]:
    acceptances = loaded.model.services[get_service_name(operation)].acceptances.get(operation, ())
    return tuple(
        AcceptEntry(operation, item.requirement, item.target, item.kind, item.reason, location)
        for item, location in zip(acceptances, loaded.locations[operation].acceptances, strict=True)
    )


class AcceptanceMatcher:
    """`matched` collects every entry that covered a finding."""

    def __init__(self, loaded: LoadedModel) -> None:
        self.matched: set[AcceptEntry] = set()
        self._loaded = loaded

    def find_entry(self, goal_id: str, key: FindingKey) -> AcceptEntry | None:
        """Return the first entry that covers a finding of `<service>.<operation>/<property>`."""
        operation, _, name = goal_id.rpartition("/")
        requirement = _ACCEPTING_REQUIREMENTS.get(name, name)
        entries = list_accept_entries(self._loaded, operation)
        covering = [entry for entry in entries if entry.covers(requirement, key)]
        self.matched.update(covering)
        return covering[0] if covering else None
