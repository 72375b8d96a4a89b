"""The facts by which a proof excludes early inputs."""

from msgspec.structs import replace

from retrycheck.plan.results import LocalResult, create_unknown
from retrycheck.plan.slices import Slice
from retrycheck.rules.runtime import create_early_input_fact
from retrycheck.schema.facts import Fact, format_fact_path
from retrycheck.semantics.bounds.lookups import convert_awaited_calls
from retrycheck.semantics.execution.environment import resolve_environment
from retrycheck.semantics.properties.early_inputs import convert_sending_pollers, map_awaited_tables

_ORDER_ATTRIBUTES = ("ordering", "publish_order", "after_failure", "routing", "pool", "concurrency")


def find_early_input_facts(slice_: Slice) -> tuple[Fact, ...] | None:
    """Return those facts of `slice_`, or `None` if an input may be early in spite of them."""
    if slice_.goal.property != "recoverability":
        return ()
    excluded = create_early_input_fact(slice_)
    order = tuple(fact for fact in slice_.facts if fact.path[2] in _ORDER_ATTRIBUTES)
    others = tuple(fact for fact in slice_.facts if fact not in (excluded, *order))
    if not _may_be_early(replace(slice_, facts=others)):
        return ()
    if excluded in slice_.facts:
        return (excluded,)
    return None if _may_be_early(slice_) else order


def describe_early_reply(slice_: Slice) -> LocalResult:
    """Return the unknown for an input that overtakes a poller or a call. It has no finding."""
    path = create_early_input_fact(slice_).path
    reason = (
        "An input may be acknowledged without its work if it overtakes the write that a poller "
        "makes after its send, or the call of a peer that its `lookup` awaits. Let the operation "
        "accept the earlier state too, or `fail` on it, or declare "
        f"{format_fact_path(path)} as `excluded`."
    )
    if any(fact.path == path for fact in slice_.facts):
        return create_unknown("unconfirmed", reason)
    return replace(create_unknown("absent_facts", reason), missing_facts=(path,))


def _may_be_early(slice_: Slice) -> bool:
    if not resolve_environment(slice_, "may").has_early_inputs:
        return False
    slice_ = convert_sending_pollers(slice_) or slice_
    variants = filter(None, (slice_, convert_awaited_calls(slice_)))
    return any(map(_has_early_input, variants))


def _has_early_input(slice_: Slice) -> bool:
    if not any(map_awaited_tables(slice_, other) for other in (slice_.operation, *slice_.peers)):
        return False
    # Importing the solver takes longer than a run that needs only rules.
    from retrycheck.solver.first_attempts import may_have_early_input

    return may_have_early_input(slice_)
