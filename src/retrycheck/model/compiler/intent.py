"""Compile a flow, and the `once_per`, `bounds` and `accept` of an external."""

from retrycheck.model import grammar
from retrycheck.model.compiler.declarations import compile_bounds
from retrycheck.model.compiler.row_conditions import compile_row_conditions
from retrycheck.model.declarations import External, FieldType
from retrycheck.model.expressions import Expression
from retrycheck.model.intent import ONCE_PER_STEP, Effect, Flow, IntentAcceptance
from retrycheck.model.syntax.nodes import Node, ScalarNode, get_entries, get_items
from retrycheck.model.syntax.reader import NodeReader

EFFECT_KEYS = ("once_per", "bounds", "accept")


def compile_effect(
    reader: NodeReader, name: str, node: Node, external: External | None
) -> Effect | None:
    """Return `None` if the external at `node` has none of `EFFECT_KEYS`."""
    entries = get_entries(node)
    if entries.keys().isdisjoint(EFFECT_KEYS):
        return None
    once_per = entries.get("once_per")
    is_per_step = isinstance(once_per, ScalarNode) and once_per.text == ONCE_PER_STEP
    if once_per and not is_per_step and external and external.idempotency == "read_only":
        message = "a call of a `read_only` external does no work, so `once_per` has no meaning"
        reader.report(once_per.get_key_location(), "conflicting-keys", message, "remove `once_per`")
    names = {} if is_per_step else reader.read_names(once_per)
    for field, item in names.items():
        if field.startswith("input."):
            message = f"`once_per` takes names, and `{field}` is an expression"
            hint = f"write `{field.removeprefix('input.')}`; a call can set it with `counts`"
            reader.report(item, "invalid-name", message, hint)
        else:
            reader.check_identifier(field, item, "a part of `once_per`")
    return Effect(
        ONCE_PER_STEP if is_per_step else tuple(names) or None,
        compile_bounds(reader, entries.get("bounds"), grammar.INTENT_BOUNDS)[0],
        _compile_acceptances(reader, name, entries, grammar.EFFECT_ACCEPTANCE),
    )


def compile_flow(reader: NodeReader, name: str, node: Node) -> Flow | None:
    """Return `None` if the flow is invalid. The linker checks `covers`."""
    error_count = len(reader.diagnostics)
    reader.check_name(name, node, "a flow", forbidden="./")
    entries = reader.read_record(node, grammar.FLOW)
    key, counters = (reader.read_names(entries.get(option)) for option in ("key", "counters"))
    for part, item in key.items():
        reader.check_identifier(part, item, "a part of a key")
    for counter, item in counters.items():
        reader.check_identifier(counter, item, "a counter")
        if counter in key:
            message = f"`{counter}` is both a counter and a part of `key`"
            reader.report(item, "conflicting-keys", message, "rename the counter")
    if not (key and counters):
        return None
    columns = dict.fromkeys(key, FieldType("string")) | dict.fromkeys(counters, FieldType("int"))

    def compile_conditions(source: dict[str, Node], option: str) -> tuple[Expression, ...]:
        return compile_row_conditions(reader, source.get(option), columns, "a flow's condition")

    before = reader.read_mapping(entries.get("before"), "`before`")
    for counter in sorted(before.keys() - counters.keys()):
        location = before[counter].get_key_location()
        reader.report_unknown_name(location, f"a counter of `{name}`", counter, counters)
    assumed = reader.read_record(entries.get("assume"), grammar.ASSUME)
    flow = Flow(
        tuple(key),
        tuple(sorted(counters)),
        compile_conditions(entries, "invariant"),
        {counter: compile_conditions(before, counter) for counter in sorted(before)},
        compile_conditions(entries, "final_state"),
        compile_conditions(assumed, "invariant"),
        compile_conditions(assumed, "final_state"),
        tuple(sorted(reader.read_names(entries.get("covers"), allow_empty=True))),
        compile_bounds(reader, entries.get("bounds"), grammar.INTENT_BOUNDS)[0],
        _compile_acceptances(reader, name, entries, grammar.FLOW_ACCEPTANCE),
    )
    return flow if len(reader.diagnostics) == error_count else None


def _compile_acceptances(
    reader: NodeReader, name: str, entries: dict[str, Node], record: grammar.Record
) -> tuple[IntentAcceptance, ...]:
    acceptances = []
    for item in get_items(entries["accept"]) if "accept" in entries else ():
        members = reader.read_record(item, record)
        if isinstance(choice := record.keys["requirement"].shape, grammar.Choice):
            reader.read_choice(members.get("requirement"), choice)
        acceptances.append(
            IntentAcceptance(
                reader.read_name(members.get("target")) or name,
                reader.read_name(members.get("reason")).strip(),
                reader.read_name(members.get("kind")) or None,
                reader.read_date(members.get("expires")),
            )
        )
    return tuple(acceptances)
