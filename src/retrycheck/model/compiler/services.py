"""Compile one service."""

from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.contexts import Imports, ServiceContext, TableTypes
from retrycheck.model.compiler.declarations import (
    compile_bounds,
    compile_message,
    compile_table,
    read_open,
)
from retrycheck.model.compiler.requirements import (
    add_default_requirements,
    compile_acceptance,
    compile_requirements,
)
from retrycheck.model.compiler.rows import add_assertions, compile_poll
from retrycheck.model.compiler.steps import CompiledSteps, compile_steps, finish_steps
from retrycheck.model.compiler.value_types import UNKNOWN, get_value_type
from retrycheck.model.constructs.binding_names import separate_bindings
from retrycheck.model.constructs.dead_letters import check_merged_consumer, collect_merged_consumers
from retrycheck.model.constructs.index_layouts import (
    IndexedSteps,
    IndexLayout,
    admit_absent_rows,
    build_tables,
    choose_layout,
    compile_indexes,
)
from retrycheck.model.constructs.row_loops import check_enumerated_columns
from retrycheck.model.constructs.runtime_facts import (
    NO_FACT_LOWERING,
    FactLowering,
    describe_fact_lowering,
)
from retrycheck.model.constructs.topics import get_topic_name, get_topic_node
from retrycheck.model.constructs.workflows import check_signals
from retrycheck.model.declarations import (
    Acceptance,
    Message,
    Operation,
    Poll,
    Service,
    Table,
)
from retrycheck.model.hashing import compute_frozen_digest, freeze_operation
from retrycheck.model.intent import NO_COUNTS
from retrycheck.model.linking.interfaces import get_operation_kind
from retrycheck.model.lists import resize_lists
from retrycheck.model.locations import OperationLocations
from retrycheck.model.syntax.nodes import Node, get_entries, get_items
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.model.type_channels import list_message_types
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Value, compute_digest

_INVALID_INPUT = Message({}, ())


class CompiledService(Value, frozen=True):
    """The mappings are keyed by qualified name. `cache_key` covers all of the compiler's input.

    `frozen_digest` enters the model's hash. `generated_tables` has the unqualified names of the
    tables that lowerings have added. `lowering` completes `fact_lowering` and `has_derived_values`.
    `owner` and `tier` are empty if absent, and no digest covers them. `index_sizes` has the
    sorted column counts of the `unique_indexes` of each table that has any, by unqualified name.
    `dead_letter_topics` has the topics of the consumers that are part of each operation.
    `wait_seconds` has the longest time that the timers of a workflow can take, if it has any.
    """

    cache_key: bytes
    service: Service
    frozen_digest: bytes
    operation_digests: dict[str, bytes]
    locations: dict[str, OperationLocations]
    table_locations: dict[str, Location]
    generated_tables: tuple[str, ...] = ()
    fact_lowering: FactLowering = NO_FACT_LOWERING
    has_derived_values: bool = False
    owner: str = ""
    tier: str = ""
    index_sizes: dict[str, tuple[int, ...]] = {}
    dead_letter_topics: dict[str, tuple[str, ...]] = {}
    wait_seconds: dict[str, int] = {}


class _Body(NamedTuple):
    """The parts of an operation that refer to no other. `input` is `None` if it is invalid."""

    input: Message | None
    poll: Poll | None
    bounds: dict[str, int]
    compiled: CompiledSteps


class _DeclaredOperation(NamedTuple):
    """`operation` has no default requirement yet."""

    operation: Operation
    acceptances: tuple[Acceptance, ...]
    acceptance_locations: tuple[Location, ...]
    node: Node
    compiled: CompiledSteps


def compile_service(
    reader: NodeReader, name: str, node: Node, imports: Imports, item_count: int, cache_key: bytes
) -> CompiledService:
    """Compile the service. The result is usable only if the whole model has no error."""
    reader.check_name(name, node, "a service", forbidden="./")
    entries = reader.read_record(node, grammar.SERVICE)
    table_nodes = dict(sorted(reader.read_mapping(entries.get("tables"), "`tables`").items()))
    table_types = {
        key: _compile_table_types(reader, key, item) for key, item in table_nodes.items()
    }
    nodes = dict(sorted(reader.read_mapping(entries.get("operations"), "`operations`").items()))
    context = ServiceContext(name, reader, imports, table_types, item_count, nodes)
    merged = collect_merged_consumers(context)
    for key in sorted(merged):
        reader.check_name(key, nodes[key], "an operation", forbidden="/")
        _compile_input(context, nodes[key])
        check_merged_consumer(context, key)
    nodes = {key: item for key, item in nodes.items() if key not in merged}
    bodies, layouts = _compile_bodies(context, nodes, table_nodes)
    inputs = {key: body.input for key, body in bodies.items()}
    check_signals(context, inputs)
    check_enumerated_columns(context)
    declared = {
        f"{name}.{key}": _compile_operation(context, key, item, bodies[key], inputs)
        for key, item in nodes.items()
    }
    tables = {
        key: add_assertions(context, key, types, table_nodes[key])
        for key, types in table_types.items()
        if types
    }
    generated = _add_generated_tables(context, tables, bodies, layouts, table_nodes)
    if generated:
        tables = dict(
            sorted((tables | {key: item for key, (item, _) in generated.items()}).items())
        )
    frozen_digests = {
        key: compute_digest(freeze_operation(item.operation)) for key, item in declared.items()
    }
    acceptances = {key: item.acceptances for key, item in declared.items() if item.acceptances}
    # `Model.earlier_hash` ignores the namespaces, and the loader adds them to `content_hash`.
    bare = {key: [replace(a, namespace="") for a in items] for key, items in acceptances.items()}
    frozen_digest = compute_frozen_digest((name, tables, frozen_digests, *([bare] if bare else [])))
    counts = {f"{name}.{key}": bodies[key].compiled.counts for key in nodes}
    counts = {key: item for key, item in counts.items() if item != NO_COUNTS}
    open_requests = tuple(
        f"{name}.{key}"
        for key, item in nodes.items()
        if read_open(reader, get_entries(item).get("request"))
    )
    if counts or open_requests:
        frozen_digest = compute_digest((frozen_digest, counts, open_requests))
    consumers = {key: body.compiled.consumers for key, body in bodies.items()}
    fact_lowering = describe_fact_lowering(name, context.operations, consumers)
    if fact_lowering != NO_FACT_LOWERING:
        frozen_digest = compute_digest((frozen_digest, fact_lowering))
    # The model's hash covers nothing below, so that it stays that of earlier releases.
    indexed = {key: admit_absent_rows(layout, tables[key]) for key, layout in layouts.items()}
    tables |= indexed
    operations = {}
    for key, item in declared.items():
        steps, own_counts = separate_bindings(item.operation.steps, item.compiled.counts)
        operations[key] = replace(item.operation, steps=steps)
        counts.update({key: own_counts} if key in counts else {})
    operations = add_default_requirements(context, operations, tables)
    digests = {key: _digest_operation(frozen_digests[key], o) for key, o in operations.items()}
    return CompiledService(
        cache_key,
        Service(
            name,
            tables,
            operations,
            compute_digest((frozen_digest, digests, acceptances, *indexed.values())),
            acceptances,
            counts,
            open_requests,
        ),
        frozen_digest,
        digests,
        {key: _locate_operation(declared[key], operation) for key, operation in operations.items()},
        {f"{name}.{key}": item.get_key_location() for key, item in table_nodes.items()}
        | {f"{name}.{key}": location for key, (_, location) in generated.items()},
        tuple(generated),
        fact_lowering,
        any(body.compiled.has_derived_values for body in bodies.values()),
        reader.read_name(entries.get("owner")),
        reader.read_name(entries.get("tier")),
        {
            key: tuple(sorted(len(columns) for index, columns in layout.keys.items() if index))
            for key, layout in layouts.items()
        },
        {
            f"{name}.{key}": tuple(
                get_topic_name(get_entries(context.operations[n])) for n in names
            )
            for key, names in consumers.items()
            if names
        },
        {key: seconds for key, item in declared.items() if (seconds := item.compiled.wait_seconds)},
    )


def _digest_operation(frozen_digest: bytes, operation: Operation) -> bytes:
    """Add what the frozen form omits."""
    message = [operation.input] if list_message_types(operation.input) else []
    return compute_digest((frozen_digest, operation.requirements, operation.opt_outs, *message))


def _add_generated_tables(
    context: ServiceContext,
    declared: dict[str, Table],
    bodies: dict[str, _Body],
    layouts: dict[str, IndexLayout],
    table_nodes: dict[str, Node],
) -> dict[str, tuple[Table, Location]]:
    """Return the tables that lowerings add, and put `declared` under the keys of `layouts`."""
    tables: dict[str, tuple[Table, Location]] = {}
    for name, layout in layouts.items():
        lowered = build_tables(context, layout, declared[name])
        declared[name] = lowered.pop(name)
        tables |= {
            key: (item, table_nodes[name].get_key_location()) for key, item in lowered.items()
        }
    for body in bodies.values():
        tables.update(body.compiled.generated_tables)
    for name in sorted(tables.keys() & table_nodes.keys()):
        message = f"`{name}` is the name of a table that the checker adds to the service"
        location = table_nodes[name].get_key_location()
        context.reader.report(location, "invalid-name", message, "rename the table")
    return dict(sorted(tables.items()))


def reuse_unchanged(new: CompiledService, old: CompiledService | None) -> CompiledService:
    """Return `new`, with the objects of `old` for the operations and locations that are equal."""
    if old is None:
        return new
    operations = dict(new.service.operations)
    for name, digest in new.operation_digests.items():
        if old.operation_digests.get(name) == digest:
            operations[name] = old.service.operations[name]
    locations = {
        name: old.locations[name] if old.locations.get(name) == value else value
        for name, value in new.locations.items()
    }
    service = replace(new.service, operations=operations)
    return replace(new, service=service, locations=locations)


def _compile_table_types(reader: NodeReader, name: str, node: Node) -> TableTypes | None:
    reader.check_name(name, node, "a table")
    compiled = compile_table(reader, node)
    if compiled is None:
        return None
    table, key_types = compiled
    return TableTypes(
        table,
        {column: get_value_type(column_type) for column, column_type in table.columns.items()},
        key_types,
        [get_value_type(key_types[name]) if name in key_types else UNKNOWN for name in table.key],
        compile_indexes(reader, node, table),
    )


def _compile_bodies(
    context: ServiceContext, nodes: dict[str, Node], table_nodes: dict[str, Node]
) -> tuple[dict[str, _Body], dict[str, IndexLayout]]:
    """Pollers come last, as the types of their key columns follow from the other operations."""
    headers, drafts, topic_item_counts = {}, {}, _map_topic_item_counts(context, nodes)
    for name in sorted(nodes, key=lambda name: "poll" in get_entries(nodes[name])):
        node = nodes[name]
        context.reader.check_name(name, node, "an operation", forbidden="/")
        poll, message = _compile_input(context, node)
        bounds, item_count = compile_bounds(context.reader, get_entries(node).get("bounds"))
        if message is not None:
            topic = get_topic_name(get_entries(node))
            item_count = topic_item_counts.get(topic, item_count)
            message = resize_lists(message, item_count or context.item_count)
        headers[name] = message, poll, bounds
        if (draft := compile_steps(context, name, node, message)) is not None:
            drafts[name] = draft
    layouts = {}
    for name, types in context.tables.items():
        if types is not None and types.indexes:
            operations = [
                IndexedSteps(steps, blocks.indexed_steps, blocks.locations, headers[key][1])
                for key, (blocks, steps) in drafts.items()
            ]
            layouts[name] = choose_layout(context, name, types, table_nodes[name], operations)
    compiled = {name: finish_steps(draft, layouts) for name, draft in drafts.items()}
    return {n: _Body(*h, compiled.get(n, CompiledSteps())) for n, h in headers.items()}, layouts


def _map_topic_item_counts(context: ServiceContext, nodes: dict[str, Node]) -> dict[str, int]:
    """One message reaches each subscriber of a slice, so they share the largest `bounds.items`."""
    counts: dict[str, int] = {}
    for entries in map(get_entries, nodes.values()):
        if topic := get_topic_name(entries):
            count = compile_bounds(NodeReader(), entries.get("bounds"))[1] or context.item_count
            counts[topic] = max(counts.get(topic, 0), count)
    return counts


def _compile_input(context: ServiceContext, node: Node) -> tuple[Poll | None, Message | None]:
    """Validate the keys of an operation, and return its `poll`, and its input if that is valid."""
    reader = context.reader
    entries = reader.read_record(node, grammar.OPERATION)
    match [key for key in ("subscribe", "request", "poll") if key in entries]:
        case ["subscribe"]:
            if (source := get_topic_node(entries)) is not None:
                topic = reader.read_name(source)
                return None, context.imports.find_export(reader, "topic", topic, source).topic
        case ["request"]:
            return None, compile_message(reader, entries["request"], grammar.REQUEST)
        case ["poll"]:
            return compile_poll(context, entries["poll"])
        case [first, second, *_]:
            message = f"an operation has both `{first}` and `{second}`"
            hint = "declare one operation for each input; a YAML anchor can share the steps"
            reader.report(entries[second].get_key_location(), "conflicting-keys", message, hint)
        case [] if entries and entries.keys() <= grammar.OPERATION.keys.keys():
            hint = "add `subscribe: <topic>`, `request: {fields: ..., identity: ...}` or `poll`"
            reader.report(
                node.get_key_location(), "missing-key", "an operation needs an input", hint
            )
    return None, None


def _compile_operation(
    context: ServiceContext, name: str, node: Node, body: _Body, inputs: dict[str, Message | None]
) -> _DeclaredOperation:
    entries = get_entries(node)
    requirements, opt_outs = compile_requirements(
        context, name, get_operation_kind(entries), entries.get("requires"), inputs
    )
    operation = Operation(
        f"{context.name}.{name}",
        get_topic_name(entries) or None,
        body.input or _INVALID_INPUT,
        body.compiled.steps,
        requirements,
        body.bounds,
        body.poll,
        opt_outs,
    )
    # The findings of the consumer of its dead letters are those of the operation.
    owners = [node, *(context.operations[key] for key in body.compiled.consumers)]
    accept_nodes = [
        (owner, accept, item)
        for owner in owners
        if (accept := get_entries(owner).get("accept")) is not None
        for item in get_items(accept)
    ]
    acceptances = tuple(compile_acceptance(context, name, item) for _, _, item in accept_nodes)
    locations = tuple(_locate_use(*path) for path in accept_nodes)
    return _DeclaredOperation(operation, acceptances, locations, node, body.compiled)


def _locate_operation(declared: _DeclaredOperation, operation: Operation) -> OperationLocations:
    node, entries = declared.node, get_entries(declared.node)
    requires = entries.get("requires")
    requirements: dict[str, Location] = {
        name: _locate_use(node, requires, get_entries(requires).get(name))
        if not requirement.is_default
        else node.get_key_location()
        for name, requirement in operation.requirements.items()
    }
    return OperationLocations(
        node.get_key_location(),
        declared.compiled.locations,
        requirements,
        declared.acceptance_locations,
        declared.compiled.generated_steps,
    )


def _locate_use(*path: Node | None) -> Location:
    """Return the location of the last of the nested nodes `path`, or of the alias that uses it.

    An anchor precedes its aliases, so a node that precedes its parent came through an alias.
    """
    *parents, innermost = filter(None, path)
    location = innermost.get_key_location()
    for parent in parents:
        if parent.file == location.file and parent.key_line >= location.line:
            location = max(location, parent.get_key_location())
    return location
