"""Inline a procedure at its `use`.

Each use has a frame of its own, so its bindings differ from those of the caller and of other uses.
A `value` argument is evaluated once, before the first step. Passed steps run in the caller's frame.
"""

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import BlockCompiler
from retrycheck.model.compiler.frames import build_frame
from retrycheck.model.compiler.scopes import Definition
from retrycheck.model.constructs.procedure_declarations import Procedure
from retrycheck.model.expressions import Binding, is_stable
from retrycheck.model.limits import MAX_KEY_PARTS
from retrycheck.model.steps import Let, Step
from retrycheck.model.syntax.nodes import Node, SequenceNode
from retrycheck.model.syntax.reader import quote_text
from retrycheck.schema.locations import Location


def inline_procedure(blocks: BlockCompiler, index: int, entries: Entries) -> list[Step]:
    reader, caller = blocks.reader, blocks.frame
    location = blocks.discard_step(index)
    name = reader.read_name(entries["use"])
    if name in caller.parameters:
        return _inline_passed_steps(blocks, name, entries)
    imports = blocks.context.imports
    procedure = imports.find_export(reader, "procedure", name, entries["use"]).procedure
    arguments = reader.read_mapping(entries.get("arguments"), "`arguments`")
    # The linker reports a procedure that uses itself.
    if procedure is None or name in caller.list_procedures():
        return []
    if not _check_arguments(blocks, location, name, procedure, arguments):
        return []
    node = blocks.context.decode_procedure(name, procedure)
    frame = build_frame(node, caller, name, blocks.number_use(name), location)
    frame.parameters = procedure.parameters
    steps: list[Step] = []
    values = {}
    for parameter, kind in sorted(procedure.parameters.items()):
        argument = arguments[parameter]
        if kind == "value":
            core_name = blocks.qualify_name(frame.prefix + parameter)
            values[parameter] = _bind_argument(blocks, location, core_name, argument, steps)
        elif kind == "table":
            frame.arguments[parameter] = caller.resolve_table(argument)
            blocks.context.find_table(frame.arguments[parameter])
        else:
            frame.arguments[parameter] = argument
    frame.add_values(values)
    with blocks.enter_frame(frame, entries):
        blocks.scope.bindings |= {name: (definition,) for name, definition in values.items()}
        steps += blocks.compile_block(frame.steps)
    return steps


def _inline_passed_steps(blocks: BlockCompiler, name: str, entries: Entries) -> list[Step]:
    frame = blocks.frame
    if frame.parameters[name] != "steps" or frame.parent is None:
        message = f"`{name}` is a `{frame.parameters[name]}` parameter, and `use` runs steps"
        blocks.reader.report(entries["use"], "type-mismatch", message, "declare it as `steps`")
        return []
    if "arguments" in entries:
        message = f"`{name}` is a `steps` parameter, which takes no `arguments`"
        hint = "passed steps see only the input and the bindings of the caller"
        blocks.report_option(entries["arguments"], "conflicting-keys", message, hint)
    with blocks.enter_frame(frame.parent, entries):
        return list(blocks.compile_block(frame.arguments[name]))


def _check_arguments(
    blocks: BlockCompiler, location: Location, name: str, procedure: Procedure, arguments: Entries
) -> bool:
    """Return whether each parameter has an argument."""
    unknown = [parameter for parameter in arguments if parameter not in procedure.parameters]
    for parameter in unknown:
        blocks.reader.report_unknown_name(
            arguments[parameter].get_key_location(),
            f"a parameter of `{name}`",
            parameter,
            procedure.parameters,
        )
    missing = sorted(procedure.parameters.keys() - arguments.keys())
    if missing and not unknown:
        message = f"the `arguments` of `{name}` lack {quote_text(', '.join(missing))}"
        hint = "give each parameter an argument; `[]` passes no steps"
        blocks.reader.report(location, "missing-key", message, hint)
    return not missing


def _bind_argument(
    blocks: BlockCompiler, location: Location, core_name: str, node: Node, steps: list[Step]
) -> Definition:
    """Add the `let` that `node` needs to `steps`. A list is the key, or a part of one."""
    if isinstance(node, SequenceNode):
        blocks.scope.has_list_arguments = True
        items = [
            _bind_argument(blocks, location, f"{core_name}#{number}", item, steps)
            for number, item in enumerate(node.items, 1)
        ]
        parts = tuple(part for item in items for part in item.parts or (item,))
        if len(parts) > MAX_KEY_PARTS:
            message = f"this key has more than {MAX_KEY_PARTS} parts, nested lists included"
            blocks.reader.report(node, "limit-exceeded", message, "pass each value once")
        return Definition("key", parts=parts[:1] if len(parts) > MAX_KEY_PARTS else parts)
    if (key := blocks.scope.find_key(node)) is not None:
        return key
    term = blocks.parser.compile_value(node)
    word, expression = blocks.arguments.find_word(term.expression, node), term.expression
    steps += blocks.take_prelude()
    if not is_stable(expression):
        steps.append(Let(blocks.add_generated_step(location), ((core_name, expression),)))
        expression = Binding(core_name)
        blocks.scope.record_operand(expression, term.value_type)
    return Definition("value", term.value_type, word=word, alias=expression)
