"""Merges the declarations of two releases, so that they admit the rows and messages of both."""

from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from retrycheck.model.declarations import External, FieldType, Message, Service, Table, Transition
from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.steps import Insert, Update, iter_steps
from retrycheck.schema.values import Scalar

_STRING_KINDS = ("string", "unique")
_INTEGER_KINDS = ("int", "sequence")


def merge_types(old: FieldType, new: FieldType) -> FieldType | None:
    """Return the narrowest type with the values of both, or `None` if there is none."""
    if old == new:
        return new
    is_optional = old.optional or new.optional
    if old.kind == new.kind == "list" and _get_family(old) == _get_family(new):
        added = (item for item in old.literals if item not in new.literals)
        return replace(new, literals=(*new.literals, *added), optional=is_optional)
    if old.kind == new.kind == "int":
        minimum, maximum = (
            None if a is None or b is None else select(a, b)
            for select, a, b in ((min, old.minimum, new.minimum), (max, old.maximum, new.maximum))
        )
        return FieldType("int", (), minimum, maximum, is_optional)
    if old.kind == new.kind != "list":
        return replace(new, optional=is_optional)
    if _get_family(old) != _get_family(new):
        return None
    return replace(_get_family(new), optional=is_optional)


def _get_family(field_type: FieldType) -> FieldType:
    samples = {type(item) for item in field_type.literals}
    if field_type.kind in _STRING_KINDS or str in samples:
        return FieldType("string")
    return FieldType("int" if field_type.kind in _INTEGER_KINDS or int in samples else "bool")


def merge_fields(
    old: Mapping[str, FieldType], new: Mapping[str, FieldType], nullable_names: Collection[str]
) -> dict[str, FieldType]:
    """Return the fields or columns of both. One whose two types conflict has that of `new`."""
    merged = {}
    for name in sorted({*old, *new}):
        own_type = new[name] if name in new else old[name]
        merged[name] = merge_types(old.get(name, own_type), own_type) or own_type
        if name in nullable_names:
            kind = "int" if merged[name].kind == "sequence" else merged[name].kind
            merged[name] = replace(merged[name], kind=kind, optional=True)
    return merged


def remove_unwritten_literals(
    old: Mapping[str, FieldType],
    new: Mapping[str, FieldType],
    writes: Sequence[Mapping[str, Expression]],
) -> dict[str, FieldType]:
    """Return the types of `new` without each literal that `old` lacks, and that no write can give.

    A reader is deployed before its writer, and then never meets that literal in either release.
    """
    types = dict(new)
    for name in old.keys() & new.keys():
        values = [write[name] for write in writes if name in write]
        if old[name].kind == new[name].kind == "list" and all(type(v) is Constant for v in values):
            kept = (
                x for x in new[name].literals if x in old[name].literals or Constant(x) in values
            )
            types[name] = replace(new[name], literals=tuple(kept) or new[name].literals)
    return types


def collect_conflicts(old: Mapping[str, FieldType], new: Mapping[str, FieldType]) -> set[str]:
    """Return the fields or columns whose two types have no common one."""
    return {name for name in old.keys() & new.keys() if not merge_types(old[name], new[name])}


def merge_messages(old: Message, new: Message, nullable_names: Collection[str]) -> Message:
    """The result has the identity of `new`, and the lengths of its lists.

    The steps of `old` must not read an element beyond those lengths.
    """
    kept = {n: t for n, t in old.fields.items() if _get_list_name(n) not in new.lists}
    fields = merge_fields(kept, new.fields, {n for n in nullable_names if n.isidentifier()})
    lists = dict(sorted((old.lists | new.lists).items()))
    return Message(fields, new.identity, lists, old.has_separate_types and new.has_separate_types)


def _get_list_name(field: str) -> str:
    return field.partition("[")[0].removesuffix(".length")


def merge_externals(old: External, new: External) -> External:
    """A provider does not change with a deployment, so the base alone mishandles a new outcome."""
    outcomes = tuple(item for item in new.outcomes if item in old.outcomes)
    failed = tuple(item for item in new.failed_outcomes if item in outcomes)
    transient = tuple(item for item in new.transient_outcomes if item in old.transient_outcomes)
    if old is new or len(failed) == len(outcomes):
        return new
    return replace(new, outcomes=outcomes, failed_outcomes=failed, transient_outcomes=transient)


def list_inserts(service: Service | None, table_name: str) -> list[Insert]:
    operations = service.operations.values() if service else ()
    steps = (step for operation in operations for step in iter_steps(operation.steps))
    return [step for step in steps if isinstance(step, Insert) and step.table == table_name]


def list_written_values(service: Service, table_name: str) -> list[Mapping[str, Expression]]:
    steps = (step for item in service.operations.values() for step in iter_steps(item.steps))
    writes = [s for s in steps if isinstance(s, Insert | Update) and s.table == table_name]
    inserted = (write.values for write in writes if isinstance(write, Insert))
    return [*inserted, *(write.assignments or {} for write in writes)]


def map_column_defaults(old: Table, new: Table, new_inserts: list[Insert]) -> dict[str, Constant]:
    """A new column that is not `optional`, and that all new rows start with one literal, has it."""
    defaults: dict[str, Constant] = {}
    for name in new.columns.keys() - old.columns.keys():
        values = {insert.values.get(name, Constant(None)) for insert in new_inserts}
        values = values or set(map(Constant, new.initial_values.get(name, ())))
        if len(values) == 1 and isinstance(value := values.pop(), Constant):
            defaults |= {} if new.columns[name].optional else {name: value}
    return defaults


def merge_tables(old: Table, new: Table, nullable_columns: Collection[str]) -> Table:
    """The result asserts only what both releases do."""
    initial_values = {
        name: tuple(dict.fromkeys((*values, *old.initial_values.get(name, ()))))
        for name, values in (old.initial_values | new.initial_values).items()
        if name not in collect_conflicts(old.columns, new.columns)
    }
    return replace(
        new,
        columns=merge_fields(old.columns, new.columns, nullable_columns),
        initial_values=dict(sorted(initial_values.items())) if new.initial_values else {},
        invariant=tuple(item for item in new.invariant if item in old.invariant),
        final_state=tuple(item for item in new.final_state if item in old.final_state),
        transitions={
            name: _merge_transitions((*items, *old.transitions[name]))
            for name, items in new.transitions.items()
            if name in old.transitions
        },
    )


def _merge_transitions(transitions: tuple[Transition, ...]) -> tuple[Transition, ...]:
    targets: dict[Scalar, dict[Scalar, None]] = {}
    for transition in transitions:
        targets.setdefault(transition.source, {}).update(dict.fromkeys(transition.targets))
    return tuple(Transition(source, tuple(items)) for source, items in targets.items())
