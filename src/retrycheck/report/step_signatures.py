"""Describes steps and the uses of fields without names, so that a comparison can pair them."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from retrycheck.model.expressions import (
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_subexpressions,
)
from retrycheck.model.steps import If, Read, Return, Step, get_blocks, get_expressions
from retrycheck.report.digests import compute_short_digest, erase_name
from retrycheck.report.marks import describe_subject, list_step_marks
from retrycheck.schema.summaries import StepSignature


def digest_field_uses(
    steps: tuple[Step, ...], input_key: str, target_keys: Mapping[int, str]
) -> tuple[tuple[str, tuple[tuple[str, str], ...]], ...]:
    """Return `OperationSummary.field_uses`. `target_keys` has a declaration key by step index."""
    uses = defaultdict[str, dict[str, list[str]]](lambda: defaultdict(list))
    row_keys = {}
    for step in steps:
        target_key = target_keys[step.index]
        if isinstance(step, Read):
            row_keys[step.binding] = target_key
        for role, assigned_name, expression in _iter_roles(step):
            nodes = list(iter_subexpressions(expression))
            use = f"{type(step).__name__} {role} {' '.join(map(erase_name, nodes))}"
            if assigned_name and target_key and not target_key.startswith("external "):
                uses[target_key.replace("operation ", "request ", 1)][assigned_name].append(use)
            for position, node in enumerate(nodes):
                if isinstance(node, InputField | RowColumn):
                    key = input_key if isinstance(node, InputField) else target_key
                    uses[key][node.name].append(f"{use} {position}")
                elif isinstance(node, BindingMember) and node.binding in row_keys:
                    uses[row_keys[node.binding]][node.member].append(f"{use} {position}")
    return tuple(
        (key, tuple((name, compute_short_digest(sorted(fields[name]))) for name in sorted(fields)))
        for key, fields in sorted(uses.items())
    )


def list_step_signatures(steps: tuple[Step, ...]) -> tuple[StepSignature, ...]:
    """Return `OperationSummary.step_signatures`. `steps` is in preorder."""
    flags = {
        step.index: [n for n in ("required", "lagging", "rejected") if getattr(step, n, False)]
        for step in steps
    }
    for kind, step in list_step_marks(steps):
        flags[step.index].append(kind)
    subjects = {describe_subject(s) for s in steps if flags[s.index] or isinstance(s, Return)}
    contexts = defaultdict[int, tuple[object, ...]](tuple)
    repeated_indexes = set()
    signatures = []
    for step in steps if subjects else ():
        # The iterations of a `for_each` count as one.
        if isinstance(step, If) and step.iteration and step.iteration.position:
            repeated_indexes.add(step.index)
        for position, block in enumerate(get_blocks(step)):
            condition = _erase_identifiers(step.condition) if isinstance(step, If) else None
            for child in block:
                contexts[child.index] = (*contexts[step.index], position, condition)
                if step.index in repeated_indexes:
                    repeated_indexes.add(child.index)
        if step.index not in repeated_indexes and describe_subject(step) in subjects:
            signatures.append(_build_signature(step, flags[step.index], contexts[step.index]))
    return tuple(signatures)


def _build_signature(step: Step, flags: list[str], context: object) -> StepSignature:
    parts = [(role, _erase_identifiers(expression)) for role, _, expression in _iter_roles(step)]
    ending = getattr(step, "status", "") or getattr(step, "reason", "")
    nodes = (node for each in get_expressions(step) for node in iter_subexpressions(each))
    return StepSignature(
        describe_subject(step),
        compute_short_digest((sorted(parts), ending)),
        compute_short_digest(context),
        tuple(sorted({node.name for node in nodes if isinstance(node, InputField)})),
        tuple(flags),
    )


def _iter_roles(step: Step) -> Iterator[tuple[str, str, Expression]]:
    """Yield the role of each expression of `step`, the field that it assigns, and itself."""
    others = list(get_expressions(step))
    for member in ("values", "assignments"):
        for name, expression in (getattr(step, member, None) or {}).items():
            # A key can have an equal expression, and precedes the values.
            del others[len(others) - 1 - others[::-1].index(expression)]
            yield member, name, expression
    yield from ((str(position), "", expression) for position, expression in enumerate(others))


def _erase_identifiers(expression: Expression) -> list[str]:
    nodes = iter_subexpressions(expression)
    return [repr(node.value) if isinstance(node, Constant) else erase_name(node) for node in nodes]
