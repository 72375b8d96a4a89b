"""The policy of a project, and the approvals that a run can use."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from retrycheck.schema.requirements import RequirementName

# Each run of the project stores a copy.
MAX_POLICY_BYTES = 2**15
_MAX_ACCEPT_DAYS = 36_500


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A rule that this release lacks is an error, so that none is silently ignored."""


class AcceptLimit(_Section, frozen=True):
    """A new entry of `accept` needs an `expires` that is at most `max_days` ahead."""

    max_days: Annotated[int, Meta(ge=0, le=_MAX_ACCEPT_DAYS)]


class Tier(_Section, frozen=True):
    """No operation may drop a requirement of `require`. Approvers are submitters of tokens."""

    require: tuple[RequirementName | Literal["rollout"], ...] = ()
    weakening_approvers: tuple[str, ...] = ()
    accept: AcceptLimit | None = None


class Owners(_Section, frozen=True):
    """The only component that may declare each of these names."""

    topics: dict[str, str] = {}
    externals: dict[str, str] = {}
    services: dict[str, str] = {}


class Policy(_Section, frozen=True):
    """`weakening_approvers` may approve for every tier, and `accept` is the default of a tier.

    A service without a tier of `tiers` has `default_tier`.
    """

    tiers: dict[str, Tier] = {}
    default_tier: str = ""
    weakening_approvers: tuple[str, ...] = ()
    accept: AcceptLimit | None = None
    owners: Owners = Owners()

    def __post_init__(self) -> None:
        if self.default_tier and self.default_tier not in self.tiers:
            raise ValueError(f"`default_tier` is {self.default_tier!r}, which `tiers` lacks")

    def resolve_tier(self, name: str) -> str:
        """Return the key of `tiers` for a service with the tier `name`, or an empty string."""
        return name if name in self.tiers else self.default_tier

    def get_requirements(self, tier: str) -> frozenset[str]:
        return frozenset(self.tiers.get(tier, Tier()).require)

    def get_approvers(self, tier: str) -> frozenset[str]:
        """A tier without approvers of its own has all those of the policy."""
        own = self.tiers.get(tier, Tier()).weakening_approvers
        names = own or (name for item in self.tiers.values() for name in item.weakening_approvers)
        return frozenset((*self.weakening_approvers, *names))

    def get_max_days(self, tier: str) -> float:
        limit = self.tiers.get(tier, Tier()).accept or self.accept
        return float("inf") if limit is None else limit.max_days

    def is_lower(self, tier: str, other: str) -> bool:
        """Return whether `tier` lacks a rule of `other`. Approvers count if `require` is equal."""
        required, other_required = map(self.get_requirements, (tier, other))
        has_other_approvers = not self.get_approvers(tier) <= self.get_approvers(other)
        return (
            not required >= other_required
            or self.get_max_days(tier) > self.get_max_days(other)
            or (required == other_required and has_other_approvers)
        )


class Approval(msgspec.Struct, frozen=True):
    """`approver` has approved the changes `change_ids` of the run `run_id`, at a Unix time."""

    approver: str
    run_id: str
    approved_at: float
    change_ids: tuple[str, ...]


class RunPolicy(msgspec.Struct, frozen=True):
    """The policy and the `date` of a run's submission, and the approvals of its content.

    A run that `has_empty_head` has no base, and is compared with a model without declarations.
    """

    run_id: str
    policy: Policy
    date: str
    approvals: tuple[Approval, ...] = ()
    has_empty_head: bool = False
