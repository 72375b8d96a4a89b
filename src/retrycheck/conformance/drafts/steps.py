"""Write merged paths as steps. Keys, values and conditions are not in traces, so each is a TODO."""

from collections import Counter

from retrycheck.conformance.drafts.declarations import Declarations, Record
from retrycheck.conformance.drafts.paths import Block, Choice
from retrycheck.conformance.drafts.values import Inline, Todo, create_identifier, unwrap_single
from retrycheck.conformance.findings import format_names
from retrycheck.conformance.traces.events import TABLE_KINDS, Event, read_outbox_row

_BINDING_SUFFIXES = {"read": "row", "insert": "inserted", "update": "updated", "delete": "deleted"}


class StepWriter:
    """Writes the steps of one operation. `outcomes` has those that each callee was seen to give."""

    def __init__(self, declarations: Declarations, outcomes: dict[str, set[str]]) -> None:
        self._declarations = declarations
        self._outcomes = outcomes
        self._binding_counts = Counter[str]()

    def create_steps(self, nodes: list[Block | Choice]) -> list[Record]:
        return list(map(self._create_step, nodes))

    def _create_step(self, node: Block | Choice) -> Record:
        if isinstance(node, Choice):
            step = {"if": Todo("the condition"), "then": self.create_steps(node.then_steps)}
            return step | ({"else": self.create_steps(node.else_steps)} if node.else_steps else {})
        event, body = node.event, self.create_steps(node.body)
        if event.kind in TABLE_KINDS:
            return self._create_statement(event)
        match event.kind:
            case "begin":
                is_default = event.isolation == "read_committed"
                return ({} if is_default else {"isolation": event.isolation}) | {
                    "transaction": body
                }
            case "loop":
                return {
                    "for_each": Todo("the list"),
                    "as": self._create_binding("item"),
                    "steps": body,
                }
            case "lock":
                lifetime = "session" if event.statement.kind else Todo("session, ttl or unlimited")
                name, key = event.target or Todo("a name"), Todo("the key")
                step = {"lock": name, "key": key, "lifetime": lifetime, "steps": body}
                return step | ({"on_busy": Todo("the steps")} if event.mode == "try" else {})
            case "publish":
                return self._create_publish(event.target, event.mode)
            case "call":
                return self._create_call(event)
            case "rollback":
                return {"return": Todo("the status"), "rollback": True}
            case "return":
                return {"return": event.outcome}
        return {"let": Todo(f"the steps of a statement that was not understood: {event.mode}")}

    def _create_call(self, event: Event) -> Record:
        name = self._declarations.add_external(event.target, self._outcomes[event.target])
        step: Record = {"lookup" if event.mode == "lookup" else "call": name}
        if event.has_key is not False and "." not in name:
            step["key"] = Todo(
                "the key" if event.has_key else "the key, or delete it if there is none"
            )
        if event.mode != "lookup":
            step["values"] = Todo("the values that it sends")
        return step | {"as": self._create_binding(f"{name}_result")}

    def _create_publish(self, topic: str, message: str) -> Record:
        if not topic:
            return {"publish": Todo("the topic"), "values": Todo("the fields")}
        declaration = self._declarations.topics[self._declarations.add_topic(topic)]
        step, fields = dict[str, object](publish=topic), declaration["fields"]
        if types := declaration.get("messages"):
            step["message"] = message if message in types else Todo(" or ".join(types))
            fields = fields if isinstance(fields, Todo) else fields | types.get(message, {})
        if isinstance(fields, Todo):
            return step | {"values": Todo("the fields")}
        return step | {"values": {name: Todo(f"the value of {name}") for name in fields}}

    def _create_statement(self, event: Event) -> Record:
        declarations, statement = self._declarations, event.statement
        if event.kind == "insert" and (outbox := declarations.find_outbox(event.target)):
            binding = declarations.service_binding.outboxes[outbox]
            step = self._create_publish(*read_outbox_row(event, binding, declarations.bindings))
            return {"publish": step["publish"], "outbox": outbox} | step
        name = declarations.add_table(event.target)
        step = {event.kind: name}
        key_columns = self._add_key(step, name, event)
        declared = declarations.tables[name].get("columns", Inline())
        declared = None if isinstance(declared, Todo) else declared
        if event.kind == "insert":
            values = {column: Todo(f"the default of {column}") for column in declared or ()}
            values |= _create_values(event, "values", key_columns, declared)
            step |= {"values": values} if values else {}
            step |= {"on_conflict": event.mode} if event.mode != "fail" else {}
        elif event.mode:
            step["for_update"] = event.mode == "FOR UPDATE" or Todo(f"the code has {event.mode}")
        if columns := sorted(statement.condition_columns - set(key_columns)):
            literals = {column: event.get_literal("where", column) for column in columns}
            tests = (f"row.{create_identifier(n)} == {_quote(v)}" for n, v in literals.items())
            is_known = all(literals.values()) and event.kind != "read"
            question = f"the condition on {format_names(columns)}"
            step["where"] = " and ".join(tests) if is_known else Todo(question)
        if assignments := _create_values(event, "set", key_columns, declared):
            step["set"] = assignments
        return step | {"as": self._create_binding(f"{name}_{_BINDING_SUFFIXES[event.kind]}")}

    def _add_key(self, step: Record, table: str, event: Event) -> tuple[str, ...]:
        """Return the columns that the `key` of `step` stands for."""
        indexes, selected = self._declarations.get_indexes(table), event.statement.equalities.keys()
        for name, columns in indexes.items():
            if event.kind == "insert" or set(columns) <= selected:
                step |= {"index": name} if name else {}
                step["key"] = unwrap_single(tuple(Todo(f"the value of {item}") for item in columns))
                return columns
        prefix = indexes.get("", ())[: len(selected)]
        if event.kind == "read" and prefix and set(prefix) == selected:
            step["prefix"] = Todo(f"the values of {format_names(prefix)}")
            return prefix
        clause = f"; the code selects by {format_names(sorted(selected))}" if selected else ""
        step["key"] = Todo(f"the key{clause}")
        return tuple(selected)

    def _create_binding(self, text: str) -> str:
        name = create_identifier(text)
        self._binding_counts[name] += 1
        return name if (count := self._binding_counts[name]) == 1 else f"{name}_{count}"


def _create_values(
    event: Event, clause: str, key_columns: tuple[str, ...], declared: Inline | None
) -> Record:
    operands = event.statement.values if clause == "values" else event.statement.assignments
    values: Record = {}
    for column, operand in operands.items():
        name = create_identifier(column)
        if column in key_columns or (declared is not None and name not in declared):
            continue
        origin = f", from row.{name}" if operand.kind == "relative" else ""
        literal = operand.kind == "literal" and operand.text != "null" and _quote(operand.text)
        values[name] = literal or Todo(f"the value of {name}{origin}")
    return values


def _quote(literal: str) -> str:
    return literal if literal.isidentifier() else f"'{literal}'"
