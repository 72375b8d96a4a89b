"""A premise that the steps of several operations decide."""

from collections.abc import Iterable
from typing import Literal

from msgspec.structs import replace

from retrycheck.schema.edits import Edit
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.schema.values import Value
from retrycheck.slices.facts import sort_facts

HazardKind = Literal[
    "has_one_effect",
    "keys_effects",
    "follows_success",
    "handles_expiry",
    "orders_writes",
    "finds_row",
    "orders_job",
    "separates_keys",
    "ends_calls",
    "orders_locks",
    "publishes_late",
    "repeats_test",
    "excludes_null",
    "commits_first",
    "asks_in_order",
    "reads_writes",
    "owns_keys",
    "shares_job_key",
    "scopes_sequence",
    "is_analyzed",
    "keeps_values",
    "owns_marks",
    "records_result",
    "undoes_own_work",
    "keeps_tombstone",
    "stops_late_call",
    "keeps_keys",
    "arrives_in_order",
    "joins_senders",
    "works_once",
    "runs_as_modelled",
]

# The properties whose proofs need each premise, or `None` if all do.
_REQUIREMENTS: dict[HazardKind, tuple[str, ...] | None] = {
    "has_one_effect": ("idempotency",),
    "keys_effects": ("recoverability",),
    "follows_success": ("recoverability",),
    "handles_expiry": ("recoverability",),
    "orders_writes": ("race_freedom",),
    "finds_row": ("race_freedom",),
    "orders_job": ("ordering",),
    "separates_keys": ("recoverability",),
    "ends_calls": ("recoverability",),
    "orders_locks": ("recoverability",),
    "publishes_late": ("recoverability",),
    "repeats_test": ("race_freedom",),
    "excludes_null": None,
    "reads_writes": ("recoverability",),
    "commits_first": ("recoverability",),
    "asks_in_order": ("recoverability",),
    "owns_keys": ("idempotency", "absorbs_duplicates", "ordering"),
    "shares_job_key": ("idempotency", "absorbs_duplicates"),
    "keeps_keys": ("idempotency", "absorbs_duplicates"),
    "scopes_sequence": None,
    "is_analyzed": None,
    "runs_as_modelled": None,
    "keeps_values": ("recoverability",),
    "undoes_own_work": ("recoverability",),
    "stops_late_call": ("recoverability",),
    "keeps_tombstone": ("recoverability",),
    "records_result": ("result_replay",),
    "owns_marks": ("recoverability",),
    "arrives_in_order": ("recoverability",),
    "works_once": ("idempotency",),
    "joins_senders": ("serialization",),
}


class Hazard(Value, frozen=True):
    """A premise of `operation` on `target`, which fails for `reason` unless that is empty.

    Declaring `missing_facts` can make it hold. If it holds, that rests on `consumed_facts`, and on
    `obligations` of flows and externals. It fails while one of those is not proven.
    `further_reasons` are those of the other failing hazards that it stands for.
    """

    operation: str
    kind: HazardKind
    target: str
    reason: str
    missing_facts: tuple[FactPath, ...] = ()
    consumed_facts: tuple[Fact, ...] = ()
    cause: Literal["dependency", "limit"] = "dependency"
    obligations: tuple[str, ...] = ()
    edits: tuple[Edit, ...] = ()
    further_reasons: tuple[str, ...] = ()

    def advise_edit(self, edit: Edit) -> "Hazard":
        """A hazard that holds stays as it is."""
        if not self.reason:
            return self
        return replace(self, reason=f"{self.reason} {edit.text}", edits=(*self.edits, edit))

    def concerns_property(self, name: str) -> bool:
        properties = _REQUIREMENTS[self.kind]
        return properties is None or name in properties


def merge_hazards(hazards: Iterable[Hazard]) -> tuple[Hazard, ...]:
    """Return one hazard for each premise: the first that fails, or else one with all the facts."""
    merged: dict[tuple[str, HazardKind, str], Hazard] = {}
    reasons: dict[tuple[str, HazardKind, str], set[str]] = {}
    for hazard in hazards:
        key = (hazard.operation, hazard.kind, hazard.target)
        first = merged.setdefault(key, hazard)
        if not first.reason:
            facts = sort_facts({*first.consumed_facts, *hazard.consumed_facts})
            obligations = tuple(sorted({*first.obligations, *hazard.obligations}))
            joined = replace(first, consumed_facts=facts, obligations=obligations)
            merged[key] = hazard if hazard.reason else joined
        elif hazard.reason and hazard is not first:
            reasons.setdefault(key, set()).update((hazard.reason, *hazard.further_reasons))
    for key, further in reasons.items():
        further = further.union(merged[key].further_reasons) - {merged[key].reason}
        merged[key] = replace(merged[key], further_reasons=tuple(sorted(further)))
    return tuple(merged.values())
