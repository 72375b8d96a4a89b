"""Decides whether the interpreter admits the history of a real engine.

Each unit is one input of an operation of its own. The interpreter may take the steps of a command
at any time between its request and its reply, so the order in real time must be kept too.
"""

from typing import NamedTuple

from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.schema.traces import Scenario, ScenarioInput
from retrycheck.semantics.execution import actions
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.execution.notes import FailureNote, LockNote, PrefixNote, StatementNote
from tests.databases.sessions import ERROR, SESSION_COUNT, UNKNOWN
from tests.support.models import load_document

TABLE = {"key": ["part", "number"], "columns": {"amount": "int"}, "initial": "absent"}
REQUEST = {"fields": {"id": "int"}, "identity": "id"}
PENDING = "pending"


class Admission(NamedTuple):
    """`excluded_position` is that of the first reply that the interpreter cannot give.

    `other_results` holds the position and result of each reply that it could have given instead.
    """

    excluded_position: int | None
    other_results: list[tuple[int, object]]


def check_admission(schedule, history):
    units = schedule.all_units
    interpreter = _create_interpreter(units)
    # Each state comes with the result so far of the last command of each unit.
    states = {(interpreter.get_initial_state(), (None,) * len(units))}
    open_commands, other_results = {}, []
    for position, (unit_index, command_index, is_reply, result) in enumerate(history):
        if not is_reply:
            open_commands[unit_index] = (units[unit_index].commands[command_index], result)
            states = {
                (
                    _deliver_input(interpreter, state, unit_index),
                    _replace_item(results, unit_index, PENDING),
                )
                for state, results in states
            }
            continue
        states = _compute_closure(interpreter, states, open_commands)
        del open_commands[unit_index]
        possible = {results[unit_index] for _, results in states} - {PENDING}
        accepted = {True, False} if result == UNKNOWN else {result}
        other_results += [(position, each) for each in sorted(possible - accepted, key=str)]
        states = {each for each in states if each[1][unit_index] in accepted}
        if not states:
            return Admission(position, other_results)
    return Admission(None, other_results)


def format_history(schedule, history, admission):
    """Return one line for each reply, and one for each request that did not get its reply next."""
    lines = []
    for position, each in enumerate(history):
        unit = schedule.all_units[each.unit_index]
        command = unit.commands[each.command_index]
        place = " outside" * (command.kind == "lock" and unit.is_lock_outside)
        text = f"T{each.unit_index} ({unit.isolation or 'autocommit'}): {command}{place}"
        if each.is_reply:
            others = [result for index, result in admission.other_results if index == position]
            lines.append(f"{text} -> {each.result}" + f", or in the model {others}" * bool(others))
        elif history[position + 1][:2] != each[:2]:
            lines.append(f"{text} is sent")
        if position == admission.excluded_position:
            return "\n".join([*lines, "The interpreter excludes this reply."])
    return "\n".join(lines)


def _replace_item(items, index, value):
    return (*items[:index], value, *items[index + 1 :])


def _deliver_input(interpreter, state, input_index):
    for action in interpreter.iter_actions(state):
        if action.kind == actions.DELIVER and action.input_index == input_index:
            return interpreter.apply_action(state, action).state
    return state


def _compute_closure(interpreter, states, open_commands):
    """Add the states that steps of the commands without a result lead to."""
    reached, pending = set(states), list(states)
    while pending:
        state, results = pending.pop()
        for action in interpreter.iter_actions(state):
            unit_index = None if action.slot is None else state.slots[action.slot].input_index
            if unit_index not in open_commands or results[unit_index] != PENDING:
                continue
            command, observed = open_commands[unit_index]
            # Any statement may raise an error, which ends the attempt as a crash does.
            is_error = action.kind == actions.CRASH and observed == ERROR
            if is_error or action.kind not in actions.FAULT_KINDS:
                transition = interpreter.apply_action(state, action)
                if transition is not None:
                    result = ERROR if is_error else _get_result(command, transition)
                    successor = (transition.state, _replace_item(results, unit_index, result))
                    pending += {successor} - reached
                    reached.add(successor)
    return reached


def _get_result(command, transition):
    if any(isinstance(note, FailureNote) for note in transition.notes):
        return ERROR
    if command.kind in ("commit", "rollback"):
        return True if transition.state.slots[transition.slot] is None else PENDING
    for note in transition.notes:
        if isinstance(note, LockNote):
            return True
        if isinstance(note, PrefixNote):
            return note.row_count, note.total
        if isinstance(note, StatementNote):
            if command.kind in ("read", "locking_read"):
                return note.old_row and note.old_row[0]
            return note.is_match
    return PENDING


def _create_interpreter(units):
    names = [f"unit{index}" for index in range(len(units))]
    operations = {
        name: {"request": REQUEST, "steps": _create_steps(unit)}
        for name, unit in zip(names, units, strict=True)
    }
    # `with` puts every unit into the slice. The verdict of this requirement is never read.
    operations[names[0]]["requires"] = {"ordering": {"key": "id", "with": names[1:]}}
    tables = {"items": TABLE, "history": TABLE | {"unique": False}}
    document = {"services": {"database": {"tables": tables, "operations": operations}}}
    # A statement outside a transaction keeps its slot, since nothing runs its `return`.
    bounds = {"concurrency": len(units) + SESSION_COUNT}
    slice_ = build_requirement_slice(
        load_document(document).model, "database.unit0/ordering", bounds
    )
    inputs = tuple(ScenarioInput(f"database.{n}", {"id": index}) for index, n in enumerate(names))
    return Interpreter(slice_, "may", Scenario(inputs, dict.fromkeys(slice_.tables)))


def _create_steps(unit):
    steps = [_create_statement(command) for command in unit.commands if command.table is not None]
    if unit.isolation is None:
        return steps
    steps.append({"return": "ok", "rollback": unit.commands[-1].kind == "rollback"})
    lock = {"lock": "schedule", "key": 1, "lifetime": "session"}
    has_lock = unit.commands[0].kind == "lock"
    if has_lock and not unit.is_lock_outside:
        steps = [lock | {"steps": steps}]
    steps = [{"transaction": steps, "isolation": unit.isolation}]
    return [lock | {"steps": steps}] if has_lock and unit.is_lock_outside else steps


def _create_statement(command):
    table, values = command.table, {"amount": command.value}
    if command.kind == "prefix_read":
        return {"read": table, "prefix": 1, "sum": "row.amount"}
    step = {
        "read": {"read": table},
        "locking_read": {"read": table, "for_update": True},
        "insert": {"insert": table, "values": values},
        "insert_or_ignore": {"insert": table, "values": values, "on_conflict": "ignore"},
        "upsert": {"insert": table, "values": values, "on_conflict": "update"},
        "assign": {"update": table, "set": values},
        "increment": {"update": table, "set": {"amount": "row.amount + 1"}},
        "delete": {"delete": table},
    }[command.kind]
    if command.expected_value is not None:
        step["where"] = f"row.amount == {command.expected_value}"
    return step | {"key": [1, command.number]}
