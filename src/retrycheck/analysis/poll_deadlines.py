"""The rows that a poller selects before a deadline, as with `not expired()` in its `where`."""

from msgspec.structs import replace

from retrycheck.model.declarations import Poll
from retrycheck.model.expressions import Binary, Constant, Expired, Expression, Unary, iter_nodes


def find_early_condition(poll: Poll) -> Expression | None:
    """Return a condition that holds if some values of `expired()` meet `poll.where`.

    Return `None` if the value true for each of them selects all such rows.
    """
    if poll.where is None or not _needs_unexpired(poll.where, True):
        return None
    return _choose_expired(poll.where, True)


def _needs_unexpired(condition: Expression, expected: bool) -> bool:
    match condition:
        case Unary("not", operand):
            return _needs_unexpired(operand, not expected)
        case Binary("and" | "or", left, right):
            return _needs_unexpired(left, expected) or _needs_unexpired(right, expected)
        case Expired():
            return not expected
    return Expired() in iter_nodes((condition,))


def _choose_expired(condition: Expression, expected: bool) -> Expression:
    """Give `expected` to each `expired()`, and to each comparison that has it as an operand."""
    match condition:
        case Unary("not", operand):
            return replace(condition, operand=_choose_expired(operand, not expected))
        case Binary("and" | "or", left, right):
            left, right = _choose_expired(left, expected), _choose_expired(right, expected)
            return replace(condition, left=left, right=right)
    return Constant(expected) if Expired() in iter_nodes((condition,)) else condition
