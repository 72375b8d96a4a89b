"""The facts by which a proof excludes early inputs."""

from msgspec.structs import replace

from retrycheck.lints.losses.unset_columns import map_unset_columns
from retrycheck.model.expressions import Expired
from retrycheck.model.steps import PrefixRead, Read, iter_steps
from retrycheck.rules.runtime import create_early_input_fact
from retrycheck.schema.facts import Fact, format_fact_path
from retrycheck.semantics.bounds.lookups import convert_awaited_calls
from retrycheck.semantics.execution.environment import resolve_environment
from retrycheck.semantics.properties.early_inputs import (
    collect_unfollowed_steps,
    convert_sending_pollers,
    list_overtaken_writes,
    map_awaited_tables,
)
from retrycheck.semantics.properties.partial_paths import FALSE, substitute_variables
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice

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
    if _describe_lagging_read(slice_):
        return None
    if excluded in slice_.facts:
        return (excluded,)
    return None if _may_be_early(slice_) else order


def describe_early_reply(slice_: Slice) -> LocalResult:
    """Return the unknown for an input that overtakes a poller, a call or a first value."""
    path = create_early_input_fact(slice_).path
    if loss := _describe_lagging_read(slice_):
        return create_unknown("unconfirmed", loss)
    if loss := _describe_unset_column(slice_):
        reason = (
            f"{loss} If each row starts with a valid value, and `initial` names none, mark its "
            "`read` `bookkeeping`. Otherwise test for that state and `fail` on it, or return with "
            "`abandoned` there"
        )
    elif _has_early_input(slice_) and not _has_early_input(slice_, trusts_reactions=True):
        reason = (
            "An input that overtakes another may be acknowledged without its work. What it does "
            "instead may be a mere alert, as no step of the service takes it up. Let it `fail` "
            "there, or return with `abandoned` if that step settles the input"
        )
    elif (timely := _remove_deadlines(slice_)) and _has_early_input(timely):
        reason = (
            "An input that overtakes another may be acknowledged without its work while "
            "`expired()` is false. Let it `fail` there"
        )
    elif _has_early_input(slice_):
        reason = (
            "An input may be acknowledged without its work if it overtakes an earlier message of "
            "its topic that is still running or was requeued. Run the messages of one key one by "
            "one with `after_failure: block`, or let the operation `fail` on the earlier state"
        )
    else:
        reason = (
            "An input may be acknowledged without its work if it overtakes the write that a poller "
            "makes after its send, or the call of a peer that its `lookup` awaits. Let the "
            "operation accept the earlier state too, or `fail` on it"
        )
    reason += f", or declare {format_fact_path(path)} as `excluded`."
    if any(fact.path == path for fact in slice_.facts):
        return create_unknown("unconfirmed", reason)
    return replace(create_unknown("absent_facts", reason), missing_facts=(path,))


def _may_be_early(slice_: Slice) -> bool:
    if not resolve_environment(slice_, "may").has_early_inputs:
        return False
    converted = convert_sending_pollers(slice_) or slice_
    variants = (converted, convert_awaited_calls(converted), _remove_deadlines(converted))
    has_early_input = any(map(_has_early_input, filter(None, variants)))
    return has_early_input or _describe_unset_column(slice_) is not None


def _remove_deadlines(slice_: Slice) -> Slice | None:
    """What an input does only after a deadline does not handle one that is early before it."""
    steps = substitute_variables(slice_.operation.steps, {Expired(): FALSE})
    if steps == slice_.operation.steps:
        return None
    return replace(slice_, operation=replace(slice_.operation, steps=steps))


def _describe_unset_column(slice_: Slice) -> str | None:
    slice_ = convert_sending_pollers(slice_) or slice_
    for name, candidates in map_unset_columns(slice_).items():
        # Importing the solver takes longer than a run that needs only rules.
        from retrycheck.solver.early_values import describe_unset_column

        if loss := describe_unset_column(slice_, name, candidates):
            return loss
    return None


def _describe_lagging_read(slice_: Slice) -> str | None:
    """No order of the inputs keeps a replica from missing the write of the earlier one."""
    steps = iter_steps(slice_.operation.steps)
    tables = {step.table for step in steps if isinstance(step, Read | PrefixRead) and step.lagging}
    for other in (slice_.operation, *slice_.peers) if tables else ():
        if any(write.table in tables for write in list_overtaken_writes(slice_, other)):
            # Importing the solver takes longer than a run that needs only rules.
            from retrycheck.solver.intermediate_states import describe_lagging_read

            if loss := describe_lagging_read(slice_, other.name):
                return loss
    return None


def _has_early_input(slice_: Slice, trusts_reactions: bool = False) -> bool:
    """With `trusts_reactions`, each step that only an early input executes handles that input."""
    if not any(map_awaited_tables(slice_, other) for other in (slice_.operation, *slice_.peers)):
        return False
    # Importing the solver takes longer than a run that needs only rules.
    from retrycheck.solver.first_attempts import may_have_early_input

    ignored_steps = frozenset[int]() if trusts_reactions else collect_unfollowed_steps(slice_)
    return may_have_early_input(slice_, ignored_steps)
