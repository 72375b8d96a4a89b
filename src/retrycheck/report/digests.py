"""The abbreviated digests that a report stores."""

from retrycheck.model.expressions import Binary, Constant, Expression, Unary, iter_subexpressions
from retrycheck.schema.values import compute_digest

_DIGEST_BYTE_COUNT = 6


def compute_short_digest(value: object) -> str:
    return abbreviate_digest(compute_digest(value))


def abbreviate_digest(digest: bytes) -> str:
    return digest[:_DIGEST_BYTE_COUNT].hex()


def erase_name(expression: Expression) -> str:
    """Return what no rename changes in the root node of `expression`.

    A string literal often names the service or the operation, as in the key of an inbox.
    """
    if isinstance(expression, Constant) and not isinstance(expression.value, str):
        return repr(expression.value)
    return (
        expression.operator if isinstance(expression, Unary | Binary) else type(expression).__name__
    )


def erase_identifiers(expression: Expression) -> list[str]:
    """Return the nodes of `expression` without their names, but with every literal."""
    nodes = iter_subexpressions(expression)
    return [repr(node.value) if isinstance(node, Constant) else erase_name(node) for node in nodes]
