"""The slices that a check would have if each type of input had a channel of its own."""

from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from retrycheck.analysis.continuations import find_continuations
from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.footprints import Footprint, compute_footprint
from retrycheck.analysis.selectors import Selector, find_selector
from retrycheck.lints.constructs.forms import WrittenForm, replace_steps
from retrycheck.model.declarations import Message, Operation
from retrycheck.model.rewriting import map_blocks
from retrycheck.model.steps import Let, Step
from retrycheck.model.type_channels import (
    get_message_type,
    list_message_types,
    mark_selector,
    narrow_fact,
    narrow_key,
    remove_type_suffixes,
    split_operation,
    split_topics,
)
from retrycheck.schema.facts import Fact
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.slices.facts import sort_facts
from retrycheck.slices.slices import Slice

# The other properties relate the inputs of all types, so only the whole operation can have them.
_PROPERTIES = (
    "idempotency",
    "absorbs_duplicates",
    "recoverability",
    "race_freedom",
    "result_replay",
    "invariants",
)
# Each handler has a placeholder for every step of the others. With more handlers, those dominate.
_MAX_UNCOMPACTED_COUNT = 8


def iter_typed_forms(slice_: Slice, consumed_facts: Sequence[Fact]) -> Iterator[WrittenForm]:
    """No form keeps the order between two types, so only its serial runs count if a proof does."""
    operations, goal = (slice_.operation, *slice_.peers), slice_.goal
    if goal.property not in _PROPERTIES or any(map(get_message_type, operations)):
        return
    topics = {o.topic: o.input for o in operations if o.topic and list_message_types(o.input)}
    requests: dict[str, Message] = {}
    needs_search = bool(topics)
    for each in operations:
        if each.topic not in topics and (selector := _find_own_selector(each)):
            messages = topics if each.topic else requests
            messages[each.topic or each.name] = mark_selector(
                each.input, selector.field, selector.values
            )
            needs_search |= selector.has_meeting_jobs
    if not (topics or requests):
        return
    # A slice has only what its callers see of a callee, so no call is split.
    handlers = {
        each.name: split_operation(
            each, topics, {n: m for n, m in requests.items() if n == each.name}
        )
        for each in operations
    }
    ordered = {
        f.path[1] for f in consumed_facts if (f.path[0], f.path[2]) == ("topics", "ordering")
    }
    is_serial = not needs_search or any(
        each.topic in ordered and len(handlers[each.name]) > 1 for each in operations
    )
    members = [handler for group in handlers.values() for handler in group]
    callees = slice_.callees | {
        each.name: slice_.callees[name]
        for name in handlers.keys() & slice_.callees.keys()
        for each in handlers[name]
    }
    source = replace(slice_, topics=slice_.topics | split_topics(topics), callees=callees)
    is_large = any(len(group) > _MAX_UNCOMPACTED_COUNT for group in handlers.values())
    compact = {
        each.name: replace_steps(each, _merge_placeholders(each.steps))
        for each in (members if is_large else ())
    }
    footprints = {each.name: compute_footprint(each) for each in members}
    for handler in handlers[goal.operation]:
        if key := narrow_key(goal.key, handler.input):
            joined = tuple(sorted(each.name for name in goal.joined for each in handlers[name]))
            own_goal = replace(goal, operation=handler.name, key=key, joined=joined)
            form = _build_slice(
                replace(source, goal=own_goal, operation=handler), members, footprints
            )
            subject = get_message_type(handler)
            prefix = f"With an input of the type `{subject}`" if subject else "With several types"
            written = WrittenForm(form, prefix + ", this may happen: {}.", is_serial=is_serial)
            if compact:
                peers = tuple(compact[peer.name] for peer in form.peers)
                form = replace(form, operation=compact[handler.name], peers=peers)
                written = written._replace(compact_slice=form)
            yield written


def _merge_placeholders(steps: tuple[Step, ...]) -> tuple[Step, ...]:
    """Keep only the first of adjacent empty `let` steps, so that no block becomes empty."""
    is_empty = [isinstance(step, Let) and not step.bindings for step in steps]
    return tuple(
        map_blocks(step, _merge_placeholders)
        for index, step in enumerate(steps)
        if not (index and is_empty[index - 1] and is_empty[index])
    )


@memoize_by_identity(256)
def _find_own_selector(operation: Operation) -> Selector | None:
    """Each check of an operation or of one of its peers asks for it."""
    return find_selector(operation, get_data_flow(operation))


def _build_slice(
    source: Slice, members: list[Operation], footprints: Mapping[str, Footprint]
) -> Slice:
    """`source` has the goal and the operation of the result, and the declarations of all types."""
    operation, own = source.operation, footprints[source.operation.name]
    continuations = tuple(find_continuations(operation, members, source.tables))
    peers = tuple(
        peer
        for peer in sorted(members, key=lambda each: each.name)
        if peer is not operation
        if peer.name in (*continuations, *source.goal.joined)
        or (other := footprints[peer.name]).written_tables & own.accessed_tables
        or other.locks & own.locks
        or other.externals & own.externals
    )
    operations = (operation, *peers)
    included = {each.name: footprints[each.name] for each in operations}
    tables = frozenset[str]().union(*(each.accessed_tables for each in included.values()))
    externals = set[str]().union(*(each.externals for each in included.values()))
    sent = {channel for each in included.values() for channel in each.sends}
    inputs = {each.topic: each.input for each in operations if each.topic}
    omitted = (footprints[name] for name in footprints.keys() - included.keys())
    foreign = set(source.foreign_written_tables).union(*(each.written_tables for each in omitted))
    subjects = {"operations": {each.name: each.input for each in operations}, "topics": inputs}
    return replace(
        source,
        peers=peers,
        continuations=continuations,
        tables={name: table for name, table in source.tables.items() if name in tables},
        externals={name: each for name, each in source.externals.items() if name in externals},
        callees={c.name: source.callees[c.name] for c in sorted(sent) if not c.is_topic},
        topics={
            c.name: inputs.get(c.name) or source.topics[c.name] for c in sorted(sent) if c.is_topic
        },
        topic_sources={n: source.topic_sources[remove_type_suffixes(n)] for n in sorted(inputs)},
        foreign_written_tables=tuple(sorted(foreign & tables)),
        facts=sort_facts(each for fact in source.facts for each in _iter_copies(fact, subjects)),
    )


def _iter_copies(fact: Fact, subjects: Mapping[str, Mapping[str, Message]]) -> Iterator[Fact]:
    """`subjects` has the message of each operation and topic of a form, by section and name."""
    section, declared_name, attribute = fact.path
    if section not in subjects:
        yield fact
    for name, message in subjects.get(section, {}).items():
        is_copy = remove_type_suffixes(name) == declared_name
        if is_copy and (value := narrow_fact(fact.value, message)) is not None:
            yield Fact((section, name, attribute), value)
