"""Describe a replayed trace in the terms of the model."""

from collections.abc import Iterable, Sequence
from functools import partial

from msgspec.structs import replace

from retrycheck.model.steps import Step
from retrycheck.schema.goals import Goal, StepReference
from retrycheck.schema.traces import Event, Segment, Trace
from retrycheck.semantics.execution.notes import MonitorViolation
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import RowId
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.execution.values import convert_sample
from retrycheck.semantics.traces.construct_events import INTERNAL_ROLES
from retrycheck.semantics.traces.events import EventWriter
from retrycheck.semantics.traces.headlines import HeadlineWriter
from retrycheck.semantics.traces.hints import list_hints
from retrycheck.semantics.traces.phrases import Phrases, join_phrases
from retrycheck.semantics.traces.shortening import number_attempts


def build_segment(
    context: ScenarioContext,
    goal: Goal,
    trace: Trace,
    transitions: Sequence[Transition],
    violation: MonitorViolation,
) -> Segment:
    """`goal` can differ from that of `context` in its closed findings."""
    phrases = Phrases(context)
    describe_input, root_count = (
        partial(_describe_input, context, phrases),
        context.lineage.root_count,
    )
    inputs = tuple(map(describe_input, range(root_count)))
    initial_rows = tuple(_describe_initial_rows(context, phrases))
    writer = EventWriter(phrases)
    events = tuple(map(writer.describe_transition, transitions, number_attempts(transitions)))
    # A generated value gets its name at its step, and keeps it while an input has it.
    inputs += tuple(map(describe_input, range(root_count, len(context.fields))))
    if context.slice.composition:
        events = tuple(_add_operations(context, event) for event in events)
    description = HeadlineWriter(context, phrases, violation, transitions).describe_violation()
    hints = list_hints(context, violation, transitions)
    step = _find_step(context, violation.step)
    key = context.masks.get_finding_key(violation.code, violation.target, step, violation.labels)
    description = replace(description, hints=hints, namespace=key.namespace, part=key.part)
    return Segment(goal, trace, inputs, initial_rows, events, description)


def _add_operations(context: ScenarioContext, event: Event) -> Event:
    if event.input_index is None:
        return event
    operations = context.lineage.operations
    parent = context.lineage.parents[event.input_index]
    sender = operations[parent].name if parent is not None and event.kind == "deliver" else None
    return replace(event, operation=operations[event.input_index].name, sender=sender)


def _find_step(context: ScenarioContext, reference: StepReference | None) -> Step | None:
    steps = ((program.operation, step) for program in context.programs for step in program.steps)
    return next((s for name, s in steps if StepReference(name, s.index) == reference), None)


def _describe_input(context: ScenarioContext, phrases: Phrases, index: int) -> str:
    """Return the operation and the fields, those of the identity first."""
    lineage = context.lineage
    operation, parent = lineage.operations[index], lineage.parents[index]
    if operation.poll is not None and index < lineage.root_count:
        (row_id,) = lineage.rows[index]
        if lineage.list_inputs(operation, row_id)[-1] < lineage.root_count:
            return f"unused, as {operation.name} never selects {phrases.format_row_id(row_id)}"
        return f"{operation.name} polls {phrases.format_row_id(row_id)}; a match is a new input"
    fields = dict.fromkeys((*operation.input.identity, *operation.input.fields))
    format_fields = phrases.format_pairs if index < lineage.root_count else phrases.format_written
    pairs = format_fields((field, context.fields[index][field]) for field in fields)
    text = join_phrases(operation.name, "with", pairs)
    return text if parent is None else f"{text}, which continues input {parent + 1}"


def _describe_initial_rows(context: ScenarioContext, phrases: Phrases) -> Iterable[str]:
    for keyed_row in context.scenario.keyed_rows:
        name = phrases.format_row_id(
            RowId(keyed_row.table, tuple(map(convert_sample, keyed_row.key)))
        )
        columns = phrases.format_pairs(
            (n, convert_sample(v)) for n, v in (keyed_row.row or {}).items()
        )
        yield (
            f"{name} is absent"
            if keyed_row.row is None
            else join_phrases(f"{name} exists", "with", columns)
        )
    for row_id, other_row, count in context.other_rows:
        columns = phrases.format_columns(row_id.table, other_row)
        rows = (
            f"{count} more {'row' if count == 1 else 'rows'} like {phrases.format_row_id(row_id)}"
        )
        yield join_phrases(f"{row_id.table} has {rows}", "with", columns)
    keyed_tables = {each.table for each in context.scenario.keyed_rows}
    for table, row in sorted(context.scenario.initial_rows.items()):
        if context.slice.composition and table == context.slice.composition.table:
            continue
        if phrases.get_table(table).role in INTERNAL_ROLES:
            continue
        other = "other " * (table in keyed_tables)
        if row is None:
            yield f"{table} has no other row" if other else f"{table} is empty"
        else:
            columns = phrases.format_pairs(
                (name, convert_sample(row[name])) for name in sorted(row)
            )
            yield join_phrases(f"{table} has a row for each {other}key", "with", columns)
