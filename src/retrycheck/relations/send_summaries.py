"""What the senders of a channel can send: literals, and fields that no two messages share."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Channel, get_input_channel, is_send
from retrycheck.analysis.send_guards import collect_send_guards
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binding, Constant, Expression, Fresh, InputField
from retrycheck.model.steps import Call, Delete, If, Insert, Publish, TableStatement, Update, Write
from retrycheck.relations.profiles import ServiceProfile

FieldSet = frozenset[str]
# A longer chain of forwarding operations counts as one without a limit.
_MAX_CHAIN_LENGTH = 32


class SendSummary(NamedTuple):
    """A step may send at most one message for each value of one of `single_keys`.

    It copies the second of each of `forwarded_fields` from an input of `source` into the first,
    and sends one message for each input. That is empty if it can send several. Its messages meet
    each of `guards`.
    """

    source: Channel
    literals: frozenset[tuple[str, Constant]]
    single_keys: frozenset[FieldSet]
    forwarded_fields: frozenset[tuple[str, str]]
    guards: frozenset[Expression]


def summarize_send(profile: ServiceProfile, name: str, send: Publish | Call) -> SendSummary:
    return profile.get_operation_value(name, _map_summaries)[send.index]


def _map_summaries(operation: Operation, flow: DataFlow) -> dict[int, SendSummary]:
    return {s.index: _compute_summary(operation, flow, s) for s in flow.steps if is_send(s)}


def _compute_summary(operation: Operation, flow: DataFlow, send: Publish | Call) -> SendSummary:
    values = {field: flow.resolve_binding(value) for field, value in send.values.items()}
    is_single = flow.is_guarded(send) or not any(isinstance(v, Fresh) for v in values.values())
    keys = list(_iter_claimed_keys(flow, send))
    keys += [list(map(InputField, operation.input.identity))] * is_single
    single_keys = (
        frozenset(field for field, value in values.items() if value in parts)
        for key in keys
        if (parts := {part for part in key if not isinstance(part, Constant)})
        if parts <= set(values.values())
    )
    forwarded = ((f, value.name) for f, value in values.items() if isinstance(value, InputField))
    return SendSummary(
        get_input_channel(operation),
        frozenset((f, value) for f, value in values.items() if isinstance(value, Constant)),
        frozenset(single_keys),
        frozenset(forwarded if is_single and operation.poll is None else ()),
        collect_send_guards(flow, send),
    )


def _iter_claimed_keys(flow: DataFlow, send: Publish | Call) -> Iterator[list[Expression]]:
    """Yield the key of each row that `send` depends on, and whose state its attempt ends."""
    dependencies = flow.list_dependencies(send)
    tested = {(s.table, s.key) for s in dependencies if isinstance(s, TableStatement)}
    if not tested and not flow.is_guarded(send):
        return
    conditions = [
        s.condition if isinstance(s, If) else getattr(s, "where", None) for s in dependencies
    ]
    nodes = flow.iter_nodes(filter(None, conditions))
    columns = {getattr(node, "member", None) or getattr(node, "name", None) for node in nodes}
    for write in (s for s in flow.steps if isinstance(s, Write) and flow.can_both_run(s, send)):
        is_tested = (write.table, write.key) in tested
        if isinstance(write, Update):
            literals = (
                c
                for c, v in get_assignments(write).items()
                if all(isinstance(node, Constant | Binding) for node in flow.iter_nodes([v]))
            )
            is_claim = is_tested and not columns.isdisjoint(literals)
        elif isinstance(write, Insert) and write.on_conflict == "fail":
            is_claim = is_tested or flow.share_transaction(write, send)
        else:
            is_claim = is_tested and (isinstance(write, Delete) or write.on_conflict == "ignore")
        if is_claim:
            yield list(map(flow.resolve_binding, write.key))


class SingleKeyFinder:
    """Finds the fields for whose values each sender of a channel may send only one message."""

    def __init__(self, summaries: Mapping[Channel, list[SendSummary]]) -> None:
        self._summaries = summaries
        self._keys: dict[Channel, set[FieldSet] | None] = {}

    def find_keys(self, channel: Channel, depth: int = 0) -> set[FieldSet] | None:
        """Return `None` on a cycle, which sends nothing without a first message."""
        if channel not in self._keys and depth < _MAX_CHAIN_LENGTH:
            self._keys[channel] = None
            sends = self._summaries.get(channel, [])
            common: set[FieldSet] | None = None if sends else set()
            for send in sends:
                keys = self._find_send_keys(send, depth)
                common = common if keys is None else keys if common is None else common & keys
                if common == set():
                    break
            self._keys[channel] = common
        return self._keys.get(channel, set())

    def _find_send_keys(self, send: SendSummary, depth: int) -> set[FieldSet] | None:
        upstream = self.find_keys(send.source, depth + 1) if send.forwarded_fields else set()
        if upstream is None:
            return set(send.single_keys) or None
        return set(send.single_keys).union(
            frozenset(sent for sent, received in send.forwarded_fields if received in key)
            for key in upstream
            if key <= {received for _, received in send.forwarded_fields}
        )
