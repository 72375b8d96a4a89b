"""Whether two traced steps move the same amount, whatever their keys and their externals are."""

from collections.abc import Hashable, Iterator

from retrycheck.analysis.amounts import has_amount
from retrycheck.lints.attempts import iter_traced_fields
from retrycheck.lints.repeated_work import (
    AMOUNT,
    Repeat,
    Work,
    can_be_same_work,
    is_same_work,
    iter_repeats,
    map_words,
)
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Call, get_step_target


def is_payment(work: Work) -> bool:
    """Tell whether `work` is an increment by a field, or a call with an amount."""
    attempt, step = work.site
    if not isinstance(step, Call):
        return any(iter_traced_fields([work.arguments.get(AMOUNT)]))
    return has_amount(attempt.operation, attempt.profile.service.tables, attempt.flow, step)


def is_same_payment(original: Work, repeat: Work) -> bool:
    """Unlike `is_same_work`, admit other literals in the keys of two calls, and further values."""
    if original.column:
        return is_same_work(original, repeat)
    own, other = original.arguments, repeat.arguments
    return (
        all(own[name] == other[name] for name in own.keys() & other.keys())
        and can_be_same_work(original, repeat)
        and can_be_same_work(repeat, original)
    )


def iter_provider_switches(
    originals: dict[Hashable, list[Work]], repeats: dict[Hashable, list[Work]]
) -> Iterator[Repeat]:
    """Pair the calls of the externals that only one of the two sends reaches."""
    own, other = (
        [work for group in each.values() for work in group if isinstance(work.site.step, Call)]
        for each in (originals, repeats)
    )
    shared = {_get_external(work) for work in own} & {_get_external(work) for work in other}
    own, other = ([w for w in each if _get_external(w) not in shared] for each in (own, other))
    return iter_repeats({None: own}, {None: other}, _can_replace_provider)


def _get_external(work: Work) -> str:
    return get_step_target(work.site.step)


def _can_replace_provider(original: Work, repeat: Work) -> bool:
    """Two calls without an amount need a literal in equal keys, or equal failed outcomes."""
    pair = original, repeat
    if map_words(original.arguments) != map_words(repeat.arguments):
        return False
    if any(map(is_payment, pair)):
        return all(map(is_payment, pair))
    externals = original.site.attempt.relations.externals
    own, other = (externals[_get_external(work)].failed_outcomes for work in pair)
    key, other_key = (w.site.resolve_values(getattr(w.site.step, "key", ())) for w in pair)
    return original.arguments == repeat.arguments and (
        (bool(own) and own == other) or (key == other_key and Constant in map(type, key))
    )
