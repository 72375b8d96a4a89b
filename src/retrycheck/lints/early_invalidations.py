"""Caches that are cleared before their source is written."""

from collections.abc import Iterator, Mapping

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import get_key
from retrycheck.lints.chains import Chains
from retrycheck.model.declarations import External
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Call, Delete, Insert, Read, Step, Write
from retrycheck.model.targets import get_qualified_target
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_early_invalidations(
    chains: Chains, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """If a lock covers both steps, the check of the operation that fills the cache decides."""
    steps = profile.footprints[name].steps
    invalidations = [step for step in steps if _is_invalidation(step, chains.relations.externals)]
    for invalidation in invalidations:
        assert isinstance(invalidation, Call | Delete)
        flow, target = profile.get_data_flow(name), get_qualified_target(invalidation)
        last = [step for step in steps if _stores_key(step, invalidation)][-1]
        for write in steps[last.index + 1 :]:
            if (
                isinstance(write, Write)
                and not write.bookkeeping
                and flow.can_both_run(invalidation, write)
                and flow.can_name_one_entity(invalidation.key, write.key)
                and (filler := _find_filler(profile, invalidation, write))
                and not _holds_lock(chains, name, invalidation, write)
            ):
                reason = (
                    f"It clears {target[1]} before it writes {write.table}. In between, {filler} "
                    "can store the old value again, which then stays. Clear it after the commit."
                )
                yield Hazard(name, "repeats_test", target[1], reason)


def _is_invalidation(step: Step, externals: Mapping[str, External]) -> bool:
    return isinstance(step, Delete) or (
        isinstance(step, Call)
        and not step.calls_operation
        and externals[step.target].idempotency == "overwrite"
        and (
            Constant(None) in step.values.values()
            or all(isinstance(v, Constant) or v in step.key for v in step.values.values())
        )
    )


def _stores_key(step: Step, invalidation: Call | Delete) -> bool:
    return _has_same_target(step, invalidation) and get_key(step) == invalidation.key


def _has_same_target(step: Step, invalidation: Call | Delete) -> bool:
    target = get_qualified_target(invalidation)
    return isinstance(step, Call | Write) and get_qualified_target(step) == target


def _holds_lock(chains: Chains, name: str, invalidation: Call | Delete, write: Write) -> bool:
    """The lock of a delete does not count, as the row can be absent."""
    analysis = chains.get_first_invocation(name).analysis
    return bool(analysis.collect_locks(invalidation) & analysis.collect_locks(invalidation, write))


def _find_filler(profile: ServiceProfile, invalidation: Call | Delete, write: Write) -> str | None:
    """Return an operation that copies what `write` changes to the target of `invalidation`."""
    for name, footprint in profile.footprints.items():
        for step in footprint.steps if write.table in footprint.accessed_tables else ():
            if (
                isinstance(step, Call | Insert)
                and _has_same_target(step, invalidation)
                and _is_copy(profile.get_data_flow(name), step, write)
            ):
                return name
    return None


def _is_copy(flow: DataFlow, fill: Call | Insert, write: Write) -> bool:
    return any(
        isinstance(read := flow.steps[use.step_index], Read)
        and read.table == write.table
        and (isinstance(write, Delete) or use.member in get_assignments(write))
        and flow.can_name_one_entity(read.key, fill.key)
        for use in flow.collect_uses(fill.values.values())
    )
