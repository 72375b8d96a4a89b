"""Finds the claims of an operation that its proofs trust without checking them."""

from collections import defaultdict
from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant, InputField, RowColumn, iter_subexpressions
from retrycheck.model.loader import LoadedModel
from retrycheck.model.locations import OperationLocations
from retrycheck.model.steps import (
    Fail,
    Insert,
    PrefixRead,
    Return,
    Step,
    TableStatement,
    Write,
    get_expressions,
    get_step_target,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.report.digests import compute_short_digest, erase_identifiers
from retrycheck.schema.locations import Location
from retrycheck.schema.summaries import Mark

# The members of steps that describe the code. Every other member is a mark, so a new one needs a
# review until it is listed here. `OperationSummary` records the last three on their own.
_CODE_MEMBERS = frozenset(
    {"index", "table", "topic", "target", "outbox", "name", "binding", "bindings", "iteration"}
    | {"key", "prefix", "values", "where", "assignments", "summand", "condition", "status"}
    | {"steps", "then_steps", "else_steps", "on_error", "on_timeout", "on_busy", "on_conflict"}
    | {
        "for_update",
        "isolation",
        "lifetime",
        "retry",
        "rollback",
        "reason",
        "note",
        "is_transparent",
    }
    | {"required", "lagging", "rejected"}
)


def describe_subject(step: Step) -> str:
    """Return the kind and target of `step` as the model writes them, such as `call: psp`."""
    kind = "read" if isinstance(step, PrefixRead) else type(step).__name__.lower()
    return kind if isinstance(step, Return | Fail) else f"{kind}: {get_step_target(step)}"


def list_step_marks(steps: tuple[Step, ...]) -> list[tuple[str, Step]]:
    """Return the kind and the step of each mark, with those that a step has from its table."""
    members = ((name, step) for step in steps for name in step.__struct_fields__)
    return [(name, s) for name, s in members if name not in _CODE_MEMBERS and getattr(s, name)]


def iter_marks(
    profile: ServiceProfile,
    operation: Operation,
    marked_steps: list[tuple[str, Step]],
    loaded: LoadedModel,
) -> Iterator[Mark]:
    """`marked_steps` is the result of `list_step_marks`."""
    locations = loaded.locations[operation.name]
    service, footprint = profile.service, profile.footprints[operation.name]
    marked_tables = [n for n in sorted(footprint.accessed_tables) if service.tables[n].bookkeeping]
    generated_tables = loaded.compiled_services[service.name].generated_tables
    for name in (name for name in marked_tables if name not in generated_tables):
        location = loaded.table_locations[f"{service.name}.{name}"]
        is_inbox = _is_inbox(profile, name)
        yield Mark("bookkeeping", f"table {name}", location, name, is_inbox=is_inbox)
    for name in (name for name in marked_tables if service.tables[name].role == "offsets"):
        location = loaded.table_locations[f"{service.name}.{name}"]
        yield Mark("duplicate_records: excluded", "the subscribed topic", location)
    yield from _iter_step_marks(footprint.steps, marked_steps, marked_tables, locations)
    if operation.poll is not None and operation.poll.abandoned is not None:
        condition, table = operation.poll.abandoned, operation.poll.table
        digest = compute_short_digest(erase_identifiers(condition))
        columns = tuple(n.name for n in iter_subexpressions(condition) if isinstance(n, RowColumn))
        yield Mark(
            "abandoned", f"poll: {table}", locations.operation, table, digest, columns=columns
        )
    for name, requirement in operation.requirements.items():
        if name == "serialization" and requirement.joined == ():
            yield Mark("with: []", name, locations.requirements[name])


def _iter_step_marks(
    steps: tuple[Step, ...],
    marks: list[tuple[str, Step]],
    marked_tables: list[str],
    locations: OperationLocations,
) -> Iterator[Mark]:
    # The iterations of a `for_each` have one position, and count as one step.
    marked = defaultdict[tuple[str, str], dict[Location, Step]](dict)
    for kind, step in marks:
        is_inherited = isinstance(step, TableStatement | PrefixRead) and step.table in marked_tables
        is_generated = step.index in locations.generated_steps
        if not (kind == "bookkeeping" and (is_inherited or is_generated)):
            marked[kind, describe_subject(step)].setdefault(locations.steps[step.index], step)
    for (kind, subject), marked_steps in marked.items():
        unmarked = (s for s in steps if describe_subject(s) == subject and not getattr(s, kind))
        unmarked_digests = tuple(sorted({_digest_step(step) for step in unmarked}))
        for location, step in marked_steps.items():
            target = get_step_target(step)
            yield Mark(kind, subject, location, target, _digest_step(step), unmarked_digests)


def _digest_step(step: Step) -> str:
    ending = step.status if isinstance(step, Return) else getattr(step, "reason", "")
    return compute_short_digest((get_expressions(step), getattr(step, "key", ()), ending))


def _is_inbox(profile: ServiceProfile, table: str) -> bool:
    return profile.service.tables[table].unique and all(
        _inserts_identity(step, profile, name)
        for name in {name for name, _ in profile.table_writers[table]}
        for step in profile.footprints[name].steps
        if isinstance(step, Write) and step.table == table
    )


def _inserts_identity(write: Write, profile: ServiceProfile, name: str) -> bool:
    """Literals may accompany the identity, as when several subscribers share one inbox."""
    operation, key = profile.service.operations[name], write.key
    if not all(isinstance(part, Constant | InputField) for part in key):
        key = tuple(map(profile.get_data_flow(name).resolve_binding, key))
    parts = {part for part in key if not isinstance(part, Constant)}
    is_insert = isinstance(write, Insert) and write.on_conflict != "update"
    return is_insert and parts == set(map(InputField, operation.input.identity))
