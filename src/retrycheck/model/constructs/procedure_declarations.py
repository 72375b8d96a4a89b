"""Validate the declaration of a procedure. `procedures` compiles its steps at each `use`."""

import graphlib
from collections.abc import Callable, Mapping, Sequence

from retrycheck.model import grammar
from retrycheck.model.compiler.names import RESERVED_WORDS
from retrycheck.model.syntax.nodes import Fragment, Node, ScalarNode, SequenceNode
from retrycheck.model.syntax.reader import NodeReader, get_text, normalize_text, quote_text
from retrycheck.model.syntax.references import StepReferences, collect_references, iter_step_nodes
from retrycheck.schema.values import Value, compute_digest


class Procedure(Value, frozen=True, array_like=True):
    """`parameters` has the kind of each. Copies with one `content_digest` have one meaning."""

    fragments: tuple[Fragment, ...]
    parameters: dict[str, str]
    references: StepReferences
    has_compensations: bool
    content_digest: bytes


def compile_procedure(reader: NodeReader, fragments: Sequence[Fragment], node: Node) -> Procedure:
    reader.check_name(fragments[0].name, node, "a procedure")
    entries = reader.read_record(node, grammar.PROCEDURE)
    parameters = {}
    for name, item in reader.read_mapping(entries.get("parameters"), "`parameters`").items():
        reader.check_identifier(name, item.get_key_location(), "a parameter")
        if name in RESERVED_WORDS:
            message = f"`{name}` is a reserved word"
            reader.report(item.get_key_location(), "invalid-name", message, "rename the parameter")
        parameters[name] = reader.read_choice(item, grammar.PARAMETER_KIND)
    steps = list(iter_step_nodes(node))
    for step in steps:
        if kind := reader.read_step_kind(step):
            reader.read_record(step, grammar.STEPS[kind])
    content = (parameters, _erase_layout(entries["steps"]) if "steps" in entries else None)
    return Procedure(
        tuple(fragments),
        parameters,
        collect_references(node),
        any("compensates" in step.entries for step in steps),
        compute_digest(content),
    )


def check_procedure_uses(
    reader: NodeReader, procedures: Mapping[str, Procedure], get_node: Callable[[str], Node]
) -> None:
    """Report each `use` of an undeclared procedure in `procedures`, and one cycle of uses."""

    def find_use(user: str, name: str) -> Node:
        uses = (step.entries.get("use") for step in iter_step_nodes(get_node(user)))
        return next(use for use in uses if use and get_text(use) == name)

    graph = {name: sorted(item.references.procedures) for name, item in sorted(procedures.items())}
    for user, names in graph.items():
        for name in (name for name in names if name and name not in graph):
            reader.report_unknown_name(
                find_use(user, name), "a procedure of the model", name, graph
            )
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1][::-1]
        message = f"a procedure uses itself: {quote_text(' -> '.join(cycle))}"
        hint = "write the steps out; a retry of the attempt repeats them, and `for_each` loops"
        reader.report(find_use(*cycle[:2]), "unsupported-construct", message, hint)


def _erase_layout(node: Node, key: str = "") -> object:
    """Only the bindings of a `let` have an order."""
    if isinstance(node, ScalarNode):
        return normalize_text(node.text), bool(node.style) and not node.text.isidentifier()
    if isinstance(node, SequenceNode):
        items = [_erase_layout(item) for item in node.items]
        return items[0] if len(items) == 1 else items
    is_step = not grammar.STEPS.keys().isdisjoint(node.entries) and key not in _FREE_KEYS
    entries = {
        name: _erase_layout(child, name)
        for name, child in node.entries.items()
        if not (is_step and name == "description")
    }
    return list(entries.items()) if key == "let" else entries


# The options whose keys the user chooses.
_FREE_KEYS = ("values", "set", "let", "cases", "arguments", "counts")
