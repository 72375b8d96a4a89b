"""The steps of one service that call an external or count for a flow."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Channel, get_key
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Expression,
    Fresh,
    InputField,
)
from retrycheck.model.intent import NO_COUNTS, Count, OperationCounts
from retrycheck.model.steps import Call, Let, Step, get_expressions, get_step_target, map_iterations
from retrycheck.planner.intent.null_values import NullResult
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.intent import IntentStep
from retrycheck.schema.steps import NamedDigest
from retrycheck.schema.values import compute_digest

_OPERATION_INDEX = -1
_DIGEST_BYTE_COUNT = 6
_NO_EXPRESSIONS = NamedDigest("")


class ExternalCall(NamedTuple):
    """The calls in the later iterations of a loop are not `is_written`."""

    step: Call
    description: IntentStep
    counted_flows: frozenset[str]
    is_written: bool

    @property
    def operation(self) -> str:
        return self.description.operation


class ServiceSteps:
    """`calls` is keyed by external and `counted` by flow. `sends` has its output channels."""

    def __init__(self, profile: ServiceProfile) -> None:
        self.digest = profile.service.digest
        self.sends: tuple[Channel, ...] = tuple(profile.senders)
        self.calls: dict[str, list[ExternalCall]] = defaultdict(list)
        self.counted: dict[str, list[IntentStep]] = defaultdict(list)
        # The latest result for each operation.
        self.null_results: dict[str, NullResult] = {}
        for name, operation in profile.service.operations.items():
            counts = profile.service.counts.get(name, NO_COUNTS)
            if counts.counts or profile.footprints[name].externals:
                self._add_operation(operation, profile.get_data_flow(name), counts)

    def _add_operation(self, operation: Operation, flow: DataFlow, counts: OperationCounts) -> None:
        by_index = defaultdict[int | None, list[Count]](list)
        for count in counts.counts:
            by_index[count.index].append(count)
        start = IntentStep(
            operation.name, _OPERATION_INDEX, "", 0, _NO_EXPRESSIONS, _NO_EXPRESSIONS
        )
        self._add_counts(start, by_index[None], flow)
        iterations = map_iterations(operation.steps) if operation.input.lists else {}
        ordinals = Counter[str]()
        for step in flow.steps:
            is_written = not any(item.position for item in iterations.get(step.index, ()))
            subject = f"{type(step).__name__.lower()}: {get_step_target(step)}"
            ordinals[subject] += is_written
            is_call = isinstance(step, Call) and not step.calls_operation
            if not (is_call or step.index in by_index):
                continue
            description = _describe_step(operation.name, step, subject, ordinals[subject], flow)
            if is_written:
                self._add_counts(description, by_index[step.index], flow)
            if isinstance(step, Call):
                flows = frozenset(count.flow for count in by_index[step.index])
                self.calls[step.target].append(ExternalCall(step, description, flows, is_written))

    def _add_counts(self, step: IntentStep, counts: list[Count], flow: DataFlow) -> None:
        for name in sorted({count.flow for count in counts}):
            own = [count for count in counts if count.flow == name]
            digests = tuple(_iter_count_digests(own, flow))
            overrides_count = all(map(_can_count_nothing, own))
            self.counted[name].append(
                replace(step, counts=digests, overrides_count=overrides_count)
            )


def digest_expressions(
    flow: DataFlow, expressions: Iterable[Expression], label: str = ""
) -> NamedDigest:
    """Return a digest that neither a `let` nor the name of a binding changes."""
    parts = (flow.iter_nodes([expression]) for expression in expressions)
    nodes = [node for part in parts for node in part if not isinstance(node, Binding)]
    shape = [
        n if isinstance(n, Constant) else getattr(n, "operator", type(n).__name__) for n in nodes
    ]
    return NamedDigest(
        compute_digest((label, shape))[:_DIGEST_BYTE_COUNT].hex(),
        tuple(("", node.name) for node in nodes if isinstance(node, InputField)),
    )


def _can_count_nothing(count: Count) -> bool:
    value = count.amount.value if isinstance(count.amount, Constant) else None
    return count.when is not None or (isinstance(value, int) and value < 1)


def _iter_count_digests(counts: Iterable[Count], flow: DataFlow) -> Iterator[NamedDigest]:
    for count in counts:
        expressions = (*count.key, count.amount, *filter(None, [count.when]))
        nodes = list(flow.iter_nodes(expressions))
        # The paths to a `let` decide which value its binding has, or whether it has one.
        names = {node.name for node in nodes if isinstance(node, Binding)}
        lets = (s for s in flow.steps if isinstance(s, Let) and names & dict(s.bindings).keys())
        own = [] if count.index is None else flow.list_conditions(flow.steps[count.index])
        conditions = [c for step in lets for c in flow.list_conditions(step) if c not in own]
        members = "".join(f" {n.member}" for n in nodes if isinstance(n, BindingMember))
        yield digest_expressions(flow, (*expressions, *conditions), count.counter + members)


def _describe_step(
    operation: str, step: Step, subject: str, ordinal: int, flow: DataFlow
) -> IntentStep:
    key = get_key(step)
    is_generated = any(isinstance(node, Fresh) for node in flow.iter_nodes(key))
    return IntentStep(
        operation,
        step.index,
        subject,
        ordinal,
        digest_expressions(flow, key),
        digest_expressions(flow, get_expressions(step)[len(key) :]),
        has_stable_key=not isinstance(step, Call) or (bool(key) and not is_generated),
    )
