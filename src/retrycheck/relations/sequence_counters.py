"""The counters in the model from which a `sequence` field gets its values."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Channel, iter_assignments
from retrycheck.model.expressions import Binary, Constant, Expression
from retrycheck.model.steps import Read, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation, register_projection

_Field = tuple[Channel, str]


class CounterSend(NamedTuple):
    """A step sends the column `counter`, and `literals` in other fields, each as its `repr`."""

    counter: str
    literals: tuple[tuple[str, str], ...]


def iter_read_columns(flow: DataFlow, value: Expression) -> Iterator[tuple[Read, str]]:
    for use in sorted(flow.collect_uses([value])):
        if isinstance(read := flow.steps[use.step_index], Read):
            yield read, use.member


def is_counter(profile: ServiceProfile, table: str, column: str) -> bool:
    """Tell whether some step computes the column."""
    return any(
        isinstance(node, Binary)
        for name, _ in profile.table_writers.get(table, ())
        for step in profile.footprints[name].steps
        if isinstance(step, Write) and step.table == table
        for assigned, value in iter_assignments(step, profile.service.tables[table])
        if assigned == column
        for node in profile.get_data_flow(name).iter_nodes([value])
    )


@derive_relation()
def list_counter_sends(
    relations: Relations, start: Channel, start_field: str
) -> Mapping[None, list[CounterSend]]:
    """Return those that reach the field, also through the senders that forward it."""
    sends, fields = set[CounterSend](), [(start, start_field)]
    for channel, field in fields:
        for service in sorted(relations.sending_services.get(channel, ())):
            for source in _map_sequence_sources(relations.profiles[service]).get(
                (channel, field), ()
            ):
                if isinstance(source, CounterSend):
                    sends.add(source)
                elif source not in fields:
                    fields.append(source)
    return {None: sorted(sends)}


@register_projection
def _map_sequence_sources(profile: ServiceProfile) -> dict[_Field, list[CounterSend | _Field]]:
    """Return the counters and the `sequence` fields that each sent field is made from."""
    sources = defaultdict[_Field, list[CounterSend | _Field]](list)
    for name, footprint in profile.footprints.items():
        operation = profile.service.operations[name]
        for channel, send in ((c, s) for c, sends in footprint.sends.items() for s in sends):
            flow = profile.get_data_flow(name)
            values = {field: flow.resolve_binding(value) for field, value in send.values.items()}
            literals = tuple((f, repr(v.value)) for f, v in values.items() if type(v) is Constant)
            for field, value in values.items():
                columns = [(read.table, column) for read, column in iter_read_columns(flow, value)]
                for received in sorted(flow.collect_fields([value])):
                    if operation.poll is not None:
                        columns.append((operation.poll.table, received))
                    elif operation.input.fields[received].kind == "sequence":
                        sources[channel, field].append((footprint.input_channel, received))
                for table, column in (each for each in columns if is_counter(profile, *each)):
                    counter = f"{profile.service.name}.{table}.{column}"
                    sources[channel, field].append(CounterSend(counter, literals))
    return dict(sources)
