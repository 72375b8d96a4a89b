"""Copies that a subscriber stores from messages, although those can arrive in another order.

A hazard needs a write that tests no column, or only that one differs from a field. No other request
or poller writes its table, and a second message can name the row. The subscriber does not require
`ordering`, and some subscriber on the way lacks the facts of `delivery_order.py`.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, permutations, product
from typing import Any, NamedTuple

from retrycheck.analysis.cell_accesses import Cell, Key, can_overlap, can_share_row
from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.reachability import collect_reached_steps, decide_condition
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite
from retrycheck.lints.delivery_order import check_delivery_order
from retrycheck.lints.effects import admits_claims
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.overtaken_messages import check_early_inputs
from retrycheck.lints.projections import iter_sent_cells
from retrycheck.lints.version_guards import list_guards
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import Call, Insert, Publish, Read, Step, Write, get_step_target
from retrycheck.model.type_channels import remove_type_suffixes
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relayed_topics, list_source_channels
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


class _Source(NamedTuple):
    """`publish` sends the value that `write`, of the same `invocation`, stores in `cell`."""

    invocation: Invocation
    publish: Publish
    write: Write
    cell: Cell


class _Origin(NamedTuple):
    """`operation` publishes a value that it has stored in `table`."""

    operation: str
    table: str


class _TopicField(NamedTuple):
    """The field `name` of `topic`, as a value of the row that `key` names in that message."""

    topic: str
    key: Key
    name: str


def iter_reordered_copies(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a subscriber that stores a cell of a publisher, whichever value its copy holds."""
    footprint, operation = profile.footprints[name], profile.service.operations[name]
    if not operation.topic or "ordering" in operation.requirements:
        return
    if not (footprint.written_tables or footprint.callees):
        return
    for target, copy in _iter_copies(chains, name):
        value = copy.write.value and copy.invocation.resolve_term(copy.write.value).value
        if isinstance(value, InputField):
            field = _TopicField(operation.topic, copy.cell.key, value.name)
            if origin := _find_origin(chains.relations, field)[None]:
                hazard = Hazard(name, "repeats_test", target, _describe_copy(copy, origin))
                yield from _check_copy_order(chains.relations, operation, copy, field, hazard)
        elif value and copy.invocation.name == name:
            yield from _iter_reordered_literals(chains, profile, copy)
    yield from _iter_counted_deltas(chains, profile, name, operation.topic)
    yield from _iter_relay_versions(chains, chains.get_first_invocation(name), operation.topic)


def _iter_counted_deltas(
    chains: Chains, profile: ServiceProfile, name: str, topic: str
) -> Iterator[Hazard]:
    """Find a stored total of a source, whose increments also arrive on another topic."""
    for copy in chains.list_writes(name):
        value = copy.write.value
        if not isinstance(value, InputField) or copy.step.bookkeeping or None in copy.cell.key:
            continue
        for peer in list_writers(profile, copy.cell.table):
            other_topic = profile.service.operations[peer].topic or topic
            if other_topic != topic and any(
                delta.write.kind == "increment"
                and can_overlap(delta.cell, copy.cell)
                and not any(c.column and c.table == copy.cell.table for c in delta.write.tested)
                and _has_common_source(chains, topic, value.name, other_topic)
                for delta in chains.list_writes(peer)
            ):
                reason = (
                    f"It stores a total in {copy.cell.table}.{copy.cell.column}, and {peer} can "
                    "then add a change which that total includes. Send the total with a version on "
                    "both topics, and ignore an older one."
                )
                yield Hazard(name, "repeats_test", copy.step.table, reason)


def _has_common_source(chains: Chains, topic: str, field: str, delta_topic: str) -> bool:
    """Tell whether `field` of `topic` has a column that a publisher of `delta_topic` increments."""
    sources = (
        list_source_channels(chains.relations, Channel(t, True)) for t in (topic, delta_topic)
    )
    return any(_sends_total(chains, channels, field) for channels in product(*sources))


def _sends_total(chains: Chains, channels: tuple[Channel, ...], field: str) -> bool:
    services, others = (chains.relations.sending_services.get(channel, ()) for channel in channels)
    for profile in (chains.relations.profiles[s] for s in sorted(services) if s in others):
        writes = (w for name in profile.senders[channels[1]] for w in chains.list_writes(name))
        totals = [write.cell for write in writes if write.sign]
        for name in profile.senders[channels[0]] if totals else ():
            analysis = chains.get_first_invocation(name).analysis
            for publish in profile.footprints[name].sends[channels[0]]:
                # A relay can have renamed the field.
                values = (
                    [publish.values[field]] if field in publish.values else publish.values.values()
                )
                cells = (cell for v in values for _, cell in iter_sent_cells(analysis, publish, v))
                if any(can_overlap(cell, total) for cell in cells for total in totals):
                    return True
    return False


def _iter_relay_versions(chains: Chains, relay: Invocation, topic: str) -> Iterator[Hazard]:
    """Find a subscriber of `topic` that forwards a value with a version which counts arrivals."""
    analysis = relay.analysis
    counters = (w for w in chains.list_writes(relay.name) if w.write.kind == "increment")
    publishes = (s for s in analysis.flow.steps if isinstance(s, Publish) and not s.bookkeeping)
    for counter, publish in product(counters, publishes):
        if None in counter.cell.key or _has_column_guard(relay, publish):
            continue
        for (version, sent), (field, expression) in permutations(publish.values.items(), 2):
            value, key = analysis.flow.resolve_value(expression), counter.cell.key
            forward = _Source(relay, publish, counter.step, counter.cell)
            if (
                isinstance(value, InputField)
                and counter.cell in analysis.collect_cells([sent])
                and _orders_copy(chains, forward, field, version)
            ):
                field_of_topic = _TopicField(topic, key, value.name)
                if origin := _find_origin(chains.relations, field_of_topic)[None]:
                    reason = (
                        f"It numbers the messages of {origin.operation} in the order of arrival, "
                        f"so an older {field} can get a greater {version}. Forward a version of "
                        f"the row of {origin.table}."
                    )
                    hazard = Hazard(relay.name, "repeats_test", publish.topic, reason)
                    yield check_delivery_order(chains.relations, analysis.operation, key, hazard)


def _has_column_guard(invocation: Invocation, step: Step) -> bool:
    return bool(_select_own_columns(invocation, invocation.analysis.collect_guards(step)[0]))


def _select_own_columns(invocation: Invocation, cells: Iterable[Cell]) -> set[Cell]:
    """A table that the operation never writes, or a row of one input, shows no older message."""
    tables = {write.cell.table for write in invocation.analysis.accesses.writes}
    identity = invocation.analysis.operation.input.identity
    return {
        cell
        for cell in cells
        if cell.column and cell.table in tables and can_share_row(identity, cell, cell)
    }


def _describe_copy(copy: InvocationWrite, origin: _Origin) -> str:
    return (
        f"It overwrites {copy.cell.table}.{copy.cell.column} with what "
        f"{origin.operation} has stored in {origin.table}, so an older value "
        "stays if its message arrives last. Send a version of that row, and let the "
        "write ignore an older one."
    )


def _iter_copies(chains: Chains, name: str) -> Iterator[tuple[str, InvocationWrite]]:
    """Yield the copies that `name`, a direct callee or a job stores, with their targets."""
    yield from ((w.step.table, w) for w in chains.list_writes(name) if _is_copy(chains, name, w))
    first = chains.get_first_invocation(name)
    operations = chains.relations.profiles[get_service_name(name)].pollers.values()
    polled_tables = {operation.poll.table for operation in operations if operation.poll}
    for step in first.analysis.flow.steps:
        is_call = isinstance(step, Call) and step.calls_operation and not step.bookkeeping
        is_job = isinstance(step, Insert) and step.table in polled_tables
        if (is_call or is_job) and not _has_column_guard(first, step):
            for invocation in chains.list_invocations(first, [step], frozenset(), True):
                writes = () if invocation.is_optional else invocation.iter_writes()
                yield from ((get_step_target(step), w) for w in writes if _is_copy(chains, name, w))


def _is_copy(chains: Chains, name: str, write: InvocationWrite) -> bool:
    """Tell whether inputs of `name` overwrite each other's value in a read model by `write`."""
    identity = chains.get_first_invocation(name).analysis.operation.input.identity
    owner = chains.relations.profiles[get_service_name(write.invocation.name)]
    return (
        write.write.value is not None
        and not write.step.bookkeeping
        and None not in write.cell.key
        and (write.value is not None or can_share_row(identity, write.cell, write.cell))
        and all(
            remove_type_suffixes(each) == remove_type_suffixes(write.invocation.name)
            or owner.footprints[each].input_channel.is_topic
            for each in list_writers(owner, write.step.table)
        )
        and _admits_older_value(write)
    )


def _admits_older_value(copy: InvocationWrite) -> bool:
    """Tell whether `copy` tests no column, or only that columns differ from its input."""
    poll = copy.invocation.analysis.operation.poll
    job_table = poll and copy.invocation.qualify_table(poll.table)
    tested = {
        c for c in _select_own_columns(copy.invocation, copy.write.tested) if c.table != job_table
    }
    if not tested or not tested <= copy.write.compared:
        return not tested
    flow, step = copy.invocation.analysis.flow, copy.step
    known: dict[Expression, bool] = {}
    for node in flow.iter_nodes(list_guards(flow, step)):
        if isinstance(node, Binary) and not _is_unrelated_test(copy.invocation, node):
            types = {
                type(flow.resolve_binding(expression)) for expression in (node.left, node.right)
            }
            if not types.isdisjoint((RowColumn, BindingMember)):
                if node.operator not in ("==", "!=") or InputField not in types:
                    return False
                known[node] = node.operator == "!="
    writes = (each for each in (step, *flow.list_dependencies(step)) if isinstance(each, Write))
    return step.index in collect_reached_steps(flow, known) and all(
        decide_condition(flow, write.where or Constant(True), known) for write in writes
    )


def _is_unrelated_test(invocation: Invocation, test: Binary) -> bool:
    analysis = invocation.analysis
    has_row = RowColumn in map(type, analysis.flow.iter_nodes([test]))
    return not (has_row or _select_own_columns(invocation, analysis.collect_cells([test])))


def _is_same_entity(stored: Key, sent: Key) -> bool:
    """A literal in a stored key, such as the name of a derived value, is in no message."""
    return {*sent} <= {*stored} and all(type(part) is Constant for part in {*stored} - {*sent})


def _list_publishes(chains: Chains, topic: str, key: Key) -> list[tuple[Invocation, Publish, Key]]:
    """Return each publish to `topic`, with the fields of `key` in terms of its own input."""
    upstream_operations = chains.relations.upstream_operations.get(
        Channel(topic, is_topic=True), ()
    )
    fields = [part.name for part in key if isinstance(part, InputField)]
    return [
        (
            invocation,
            step,
            tuple(invocation.analysis.flow.resolve_value(step.values[f]) for f in fields),
        )
        for invocation in (
            chains.get_first_invocation(operation.operation) for operation in upstream_operations
        )
        for step in invocation.analysis.flow.steps
        if isinstance(step, Publish) and step.topic == topic
    ]


@derive_relation()
def _summarize_publishes(relations: Relations, field: _TopicField) -> Mapping[str, Any]:
    """Return the first `origin` among the publishers, and the fields that the others forward.

    `relays` maps each such field to its subscribers that test no column.
    """
    chains = Chains(relations)
    publishes = _list_publishes(chains, field.topic, field.key)
    origins, relays = list[_Origin](), dict[_TopicField, list[str]]()
    for invocation, publish, key in publishes:
        sources = list(_iter_stored_cells(chains, invocation, publish, field.name))
        origins += (
            _Origin(invocation.name, source.cell.table)
            for source in sources
            if _is_same_entity(source.cell.key, key)
            and (len(publishes) > 1 or _can_repeat(chains, source))
        )
        topic = invocation.analysis.operation.topic
        value = invocation.analysis.flow.resolve_value(publish.values[field.name])
        if topic and not sources and isinstance(value, InputField) and None not in key:
            names = relays.setdefault(_TopicField(topic, key, value.name), [])
            names += [] if _has_column_guard(invocation, publish) else [invocation.name]
    return {"origin": origins[:1], "upstream": list(relays), "relays": list(relays.items())}


def _iter_upstream_fields(relations: Relations, first: _TopicField) -> Iterator[_TopicField]:
    """Yield `first`, and once each field from which subscribers forward its value."""
    fields, visited = [first], {first}
    for field in fields:
        yield field
        upstream = _summarize_publishes(relations, field)["upstream"]
        fields += [each for each in upstream if each not in visited]
        visited.update(upstream)


@derive_relation(level=1)
def _find_origin(relations: Relations, first: _TopicField) -> Mapping[None, _Origin | tuple[()]]:
    """Return the nearest operation whose stored cell `first` holds, or an empty tuple."""
    fields = _iter_upstream_fields(relations, first)
    origins = (
        each for field in fields for each in _summarize_publishes(relations, field)["origin"]
    )
    return {None: next(origins, ())}


def holds_stored_value(relations: Relations, topic: str, entity: Iterable[str], field: str) -> bool:
    """Tell whether a publisher stores `field` of its message in the row that `entity` names."""
    key = tuple(map(InputField, entity))
    return bool(_find_origin(relations, _TopicField(topic, key, field))[None])


def _check_copy_order(
    relations: Relations,
    operation: Operation,
    copy: InvocationWrite,
    first: _TopicField,
    hazard: Hazard,
) -> Iterator[Hazard]:
    """Yield `hazard` for `operation` and each relay from an origin, up to one without an order."""
    if copy.invocation.is_deferred:  # No fact orders the rows of a poller.
        yield hazard
        return
    relays = (
        (relations.profiles[get_service_name(name)].service.operations[name], upstream.key)
        for field in _iter_upstream_fields(relations, first)
        for upstream, names in _summarize_publishes(relations, field)["relays"]
        if _find_origin(relations, upstream)[None]
        for name in names
    )
    for subscriber, key in chain([(operation, first.key)], relays):
        yield (checked := check_delivery_order(relations, subscriber, key, hazard))
        if checked.reason:
            return


def _iter_reordered_literals(
    chains: Chains, profile: ServiceProfile, copy: InvocationWrite
) -> Iterator[Hazard]:
    """Find two topics that each set a literal in `copy`, while its source alternates."""
    name, operation = copy.invocation.name, copy.invocation.analysis.operation
    contenders = (
        write
        for each in list_writers(profile, copy.step.table)
        if profile.service.operations[each].topic != operation.topic
        for write in chains.list_writes(each)
        if can_overlap(write.cell, copy.cell) and write.value not in (None, copy.value)
        if _is_copy(chains, each, write)
    )
    for contender in contenders:
        for first, second in product(
            *(_iter_literal_sources(chains, w) for w in (copy, contender))
        ):
            if can_overlap(first[0].cell, second[0].cell) and first[1] != second[1]:
                orders = [
                    source.invocation.get_condition(source.write).admits_value(source.cell, value)
                    for (source, _), (_, value) in ((first, second), (second, first))
                ]
                reason = _describe_copy(
                    copy, _Origin(first[0].invocation.name, first[0].cell.table)
                )
                hazard = Hazard(name, "repeats_test", copy.step.table, reason)
                if all(orders):
                    yield hazard
                elif any(orders):
                    later = name if orders[0] else contender.invocation.name
                    yield check_early_inputs(chains.relations, later, hazard)


def _iter_literal_sources(
    chains: Chains, copy: InvocationWrite
) -> Iterator[tuple[_Source, Constant]]:
    """Yield each write of a publisher that stores a literal under the key of `copy`."""
    relations, topic = chains.relations, copy.invocation.analysis.operation.topic or ""
    fields = {part.name for part in copy.cell.key if isinstance(part, InputField)}
    publishes = (
        publish
        for each in list_relayed_topics(relations, topic, is_downstream=False)
        if each == topic or relations.topics[each].fields.keys() >= fields
        for publish in _list_publishes(chains, each, copy.cell.key)
    )
    for invocation, publish, key in publishes:
        for write in chains.list_writes(invocation.name):
            if (
                write.cell.column
                and write.value
                and _is_same_entity(write.cell.key, key)
                and invocation.analysis.flow.can_both_run(write.step, publish)
            ):
                yield _Source(invocation, publish, write.step, write.cell), write.value


def _can_repeat(chains: Chains, source: _Source) -> bool:
    """Tell whether a second input of the operation can write the cell of `source` again."""
    invocation, publish, _, cell = source
    writes = (write for write in chains.list_writes(invocation.name) if write.cell == cell)
    operation = invocation.analysis.operation
    return bool(operation.poll) or (
        can_share_row(operation.input.identity, cell, cell)
        and any(admits_claims(invocation, publish, cell, write) for write in writes)
    )


def _iter_stored_cells(
    chains: Chains, invocation: Invocation, publish: Publish, field: str
) -> Iterator[_Source]:
    cells = {
        cell for _, cell in iter_sent_cells(invocation.analysis, publish, publish.values[field])
    }
    for _, step, _, cell in chains.list_writes(invocation.name):
        if cell in cells and cell.column and invocation.analysis.flow.can_both_run(step, publish):
            yield _Source(invocation, publish, step, cell)


def iter_unraised_versions(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a published value whose write does not raise the version by which a copy orders it."""
    footprint = profile.footprints[name]
    for publish in footprint.steps if footprint.written_tables & footprint.tested_tables else ():
        if not isinstance(publish, Publish) or publish.bookkeeping:
            continue
        invocation = chains.get_first_invocation(name)
        analysis = invocation.analysis
        for version, value in publish.values.items():
            uses = analysis.flow.collect_uses([value])
            cells = {(get_step_target(analysis.flow.steps[i]), member) for i, member in uses}
            if len(cells) != 1 or not isinstance(read := analysis.flow.steps[min(uses)[0]], Read):
                continue
            counter = analysis.create_cell(read, min(uses).member)
            raises = [w for w in chains.list_writes(name) if w.cell == counter]
            for field in publish.values:
                for source in _iter_stored_cells(chains, invocation, publish, field):
                    if not any(
                        _commits_with(source, write.step) for write in raises
                    ) and _orders_copy(chains, source, field, version):
                        yield _create_version_hazard(chains, source, counter, raises)


def _commits_with(source: _Source, step: Step) -> bool:
    flow = source.invocation.analysis.flow
    return step is source.write or (
        flow.share_transaction(step, source.write) and flow.can_both_run(step, source.write)
    )


def _orders_copy(chains: Chains, source: _Source, field: str, version: str) -> bool:
    """Tell whether a subscriber stores both fields, and only after a test of the stored version."""
    for invocation in chains.list_invocations(
        source.invocation, [source.publish], frozenset(), True
    ):
        writes = [write.write for write in invocation.iter_writes()]
        versions = {write.cell for write in writes if write.value == InputField(version)}
        if any(w.value == InputField(field) and versions & (w.tested - w.compared) for w in writes):
            return True
    return False


def _create_version_hazard(
    chains: Chains, source: _Source, counter: Cell, raises: list[InvocationWrite]
) -> Hazard:
    invocation, publish, write, cell = source
    reason = (
        f"It changes {cell.table}.{cell.column} without raising {counter.table}.{counter.column} "
        "in that transaction, so a subscriber that compares that version can keep another value. "
        "Raise the version in the statement that changes the value."
    )
    for each in raises:
        if invocation.analysis.flow.can_both_run(each.step, write):
            section = CriticalSection(invocation.analysis, each.step, counter, write)
            changes = [each.write]
            return check_section(
                chains.relations, section, invocation.name, changes, reason, publish.topic
            )
    return Hazard(invocation.name, "repeats_test", publish.topic, reason)
