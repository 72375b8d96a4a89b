"""Replaces each key that comes from a row or a call by the key of that row or call.

A lint relates two rows by the input fields in their keys, so it cannot relate keys that come from a
mapping table. If the mapping is one-to-one, the service behaves as the resolved one does. That is
only one case, so lints read both forms. Step indexes stay.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from retrycheck.analysis.footprints import get_key
from retrycheck.model.declarations import Operation, Service, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    Unary,
    iter_nodes,
)
from retrycheck.model.plain_forms import remove_history
from retrycheck.model.steps import (
    Call,
    Insert,
    Let,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Step,
    TableStatement,
    Update,
    Write,
    get_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.relations.profiles import ServiceProfile

_Key = tuple[Expression, ...]
# For each part of a step's key, the parts that replace it.
_Replacements = tuple[_Key, ...]


class Resolution(NamedTuple):
    """`operations` are those that differ in `profile`."""

    profile: ServiceProfile
    operations: frozenset[str]


_RESOLUTIONS = WeakKeyDictionary[ServiceProfile, Resolution | None]()


def find_resolution(profile: ServiceProfile) -> Resolution | None:
    """Return `None` if no key of the service is read from another table."""
    if profile not in _RESOLUTIONS:
        service = profile.service
        steps = (step for footprint in profile.footprints.values() for step in footprint.steps)
        updated: dict[str, set[str]] = {}
        for update in (step for step in steps if isinstance(step, Update)):
            updated.setdefault(update.table, set()).update(update.assignments)
        keys = {
            name: dict(_iter_resolved_keys(operation, service.tables, updated))
            for name, operation in service.operations.items()
        }
        names = frozenset(name for name in keys if keys[name])
        _RESOLUTIONS[profile] = (
            Resolution(ServiceProfile(_resolve_service(service, keys)), names) if names else None
        )
    return _RESOLUTIONS[profile]


def _iter_resolved_keys(
    operation: Operation, tables: Mapping[str, Table], updated: Mapping[str, Container[str]]
) -> Iterator[tuple[int, _Replacements]]:
    """Yield the index and the new key or prefix of each step that has a looked-up part.

    `updated` has the columns that steps update, by table. A chain of look-ups ends at a row of
    those tables, as lints follow the values in them.
    """
    reads: dict[str, tuple[str, _Key]] = {}
    aliases: dict[str, Expression] = {}

    def resolve_alias(value: Expression) -> Expression:
        return aliases.get(value.name, value) if isinstance(value, Binding) else value

    def resolve_key(table: str, key: _Key, kept_tables: Container[str] = ()) -> _Key:
        return tuple(new for old in key for new in resolve_part(table, old, kept_tables))

    def resolve_part(table: str, part: Expression, kept_tables: Container[str]) -> _Key:
        value = resolve_alias(part)
        if isinstance(value, Binary | Unary) and value.operator in ("+", "-"):
            return resolve_sum(table, part, value)
        if not isinstance(value, BindingMember) or value.binding not in reads:
            return (part,)
        if value.member == "outcome":
            return (part,)
        source, key = reads[value.binding]
        columns = tables[source].key if source in tables else ()
        if value.member in columns and len(key) == len(columns):
            return (key[columns.index(value.member)],)
        return (part,) if source == table or source in kept_tables else key

    def resolve_sum(table: str, part: Expression, value: Binary | Unary) -> _Key:
        """A number that a step updates, as in `head.version + 1`, is drawn and not looked up."""
        operands = (value.left, value.right) if isinstance(value, Binary) else (value.operand,)
        key = tuple(each for each in operands if not isinstance(each, Constant))
        members = (m for m in map(resolve_alias, key) if isinstance(m, BindingMember))
        columns = ((reads[m.binding][0], m.member) for m in members if m.binding in reads)
        counters = {source for source, column in columns if column in updated.get(source, ())}
        resolved = resolve_key(table, key, counters)
        return (part,) if resolved == key else resolved

    # A replay repeats the values of the activity, and its own row is no mapping.
    for step in iter_steps(remove_history(operation, tables).steps):
        if isinstance(step, TableStatement | PrefixRead):
            key = step.prefix if isinstance(step, PrefixRead) else step.key
            if is_looked_up := resolve_key(step.table, key) != key:
                yield step.index, tuple(resolve_part(step.table, part, ()) for part in key)
            is_chain_end = is_looked_up and step.table in updated
            if isinstance(step, Read) and step.binding and not is_chain_end:
                reads[step.binding] = step.table, resolve_key(step.table, key, updated)
        elif isinstance(step, Let):
            for name, value in step.bindings:
                aliases[name] = resolve_alias(value)
        elif isinstance(step, Call | Lookup) and step.binding:
            sources = _list_result_sources(step, operation, resolve_alias)
            if sources:
                reads[step.binding] = "<call>", resolve_key("", sources)


def _list_result_sources(
    step: Call | Lookup, operation: Operation, resolve_alias: Callable[[Expression], Expression]
) -> _Key:
    """Return the expressions of which the result of `step` can be a one-to-one function.

    An external without a key can also return a new value for each call. It is taken to, if that
    value names the row of an insert that expects no conflict: no other statement tests its table,
    and no step handles its error. The searches find that a repeated value makes it fail.
    """
    if isinstance(step, Lookup) or (step.key and not step.bookkeeping):
        return step.key
    steps = list(iter_steps(operation.steps))
    handled = (s for each in steps if getattr(each, "on_error", None) for s in iter_steps((each,)))
    guards = (*handled, *(s for s in steps if not isinstance(s, Insert)))
    guarded = {s.table for s in guards if isinstance(s, TableStatement | PrefixRead)}
    inserts = (s for s in steps if isinstance(s, Insert) and s.table not in guarded)
    parts = (resolve_alias(part) for s in inserts if s.on_conflict == "fail" for part in s.key)
    names_new_row = any(isinstance(p, BindingMember) and p.binding == step.binding for p in parts)
    if names_new_row and not (step.bookkeeping or step.calls_operation):
        return ()
    sent = map(resolve_alias, (*step.key, *step.values.values()))
    return tuple(dict.fromkeys(value for value in sent if isinstance(value, InputField)))


def _resolve_service(service: Service, keys: Mapping[str, Mapping[int, _Replacements]]) -> Service:
    """A table gains key columns if all its statements do. Otherwise one part stands for several."""
    lengths = defaultdict[str, set[int]](set)
    for name, operation in service.operations.items():
        if operation.poll:
            lengths[operation.poll.table].add(len(service.tables[operation.poll.table].key))
        for step in iter_steps(operation.steps):
            if isinstance(step, TableStatement):
                length = sum(map(len, keys[name].get(step.index, ())))
                lengths[step.table].add(length or len(step.key))
            elif isinstance(step, PrefixRead):
                lengths[step.table].add(len(service.tables[step.table].key))
    tables = dict(service.tables)
    for name, (length, *others) in lengths.items():
        if not others and length > len(key := tables[name].key):
            added = (f"<key {index}>" for index in range(len(key), length))
            tables[name] = replace(tables[name], key=(*key, *added))

    def resolve_operation(operation: Operation) -> Operation:
        # A column that stores a looked-up key would keep its mapping, which looks like an inbox.
        stored: dict[Expression, Expression] = {
            old: _shorten_key(new)
            for step in iter_steps(operation.steps)
            for old, new in zip(
                get_key(step), keys[operation.name].get(step.index, ()), strict=False
            )
        }

        def resolve_step(step: Step) -> Step:
            if isinstance(step, Insert):
                step = replace(step, values={n: stored.get(v, v) for n, v in step.values.items()})
            if not (parts := keys[operation.name].get(step.index)):
                return step
            key = tuple(part for group in parts for part in group)
            short = tuple(map(_shorten_key, parts))
            if not isinstance(step, TableStatement):
                return replace(step, prefix=short)
            return replace(step, key=key if len(key) == len(tables[step.table].key) else short)

        return _remove_key_calls(
            operation, replace(operation, steps=map_steps(operation.steps, resolve_step))
        )

    operations = {
        n: resolve_operation(op) if keys[n] else op for n, op in service.operations.items()
    }
    mappings = tables.keys() - _collect_needed_tables(operations.values())

    def remove_entry(step: Step) -> Step:
        is_entry = isinstance(step, TableStatement) and step.table in mappings
        return Let(step.index, ()) if is_entry else step

    for name, operation in operations.items():
        if keys[name]:
            operations[name] = replace(operation, steps=map_steps(operation.steps, remove_entry))
    return replace(service, tables=tables, operations=operations)


def _shorten_key(key: _Key) -> Expression:
    """The last part that is no literal is usually the most specific one."""
    return min(reversed(key), key=lambda part: isinstance(part, Constant))


def _remove_key_calls(original: Operation, resolved: Operation) -> Operation:
    """Remove each call of an external whose only role was to give keys.

    It would look like work of a query, or like a reaction to an earlier step, to a lint.
    """
    unused = _collect_used_bindings(original) - _collect_used_bindings(resolved)
    undone = {i for s in iter_steps(original.steps) for i in getattr(s, "compensates", ())}

    def remove_call(step: Step) -> Step:
        if not isinstance(step, Call) or step.binding not in unused or step.calls_operation:
            return step
        has_role = step.required or step.compensates or step.counts or step.index in undone
        return step if has_role or step.on_timeout is not None else Let(step.index, ())

    return replace(resolved, steps=map_steps(resolved.steps, remove_call))


def _collect_used_bindings(operation: Operation) -> set[str]:
    values = (value for step in iter_steps(operation.steps) for value in get_expressions(step))
    return {name for node in iter_nodes(values) if (name := getattr(node, "binding", None))}


def _collect_needed_tables(operations: Iterable[Operation]) -> set[str]:
    """Return all tables but those whose rows are only created and read, without a use of a result.

    Creating an entry of such a mapping would look like a claim or an inbox to a lint.
    """
    needed, read, written = set[str](), set[str](), set[str]()
    for operation in operations:
        steps = list(iter_steps(operation.steps))
        if not operation.poll and not any(isinstance(s, Write | Publish | Call) for s in steps):
            continue  # A query changes nothing, whatever it finds.
        used = _collect_used_bindings(operation)
        needed.update([operation.poll.table] if operation.poll else ())
        for step in (s for s in steps if isinstance(s, TableStatement | PrefixRead)):
            if isinstance(step, Read) and not (step.binding in used or step.for_update):
                read.add(step.table)
            elif isinstance(step, Insert) and step.on_conflict == "ignore" and not step.binding:
                written.add(step.table)
            else:
                needed.add(step.table)
            needed.update([step.table] if step.on_error is not None else ())
    return needed | (written - read)
