"""The names that one operation, or one use of a procedure, sees."""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import dataclass, field

from retrycheck.model.syntax.nodes import Node, get_entries
from retrycheck.model.syntax.reader import get_text
from retrycheck.model.syntax.references import iter_step_nodes
from retrycheck.schema.locations import Location


@dataclass(eq=False)
class Frame:
    """`prefix` precedes the name of each binding after lowering, and is empty for the operation.

    `binding_names` and `let_names` are as in `Scope`. `parameters` has the kind of each parameter,
    and `arguments` the node of each table and of each list of steps. `uses` is as in `Location`.
    """

    steps: Node | None
    step_entries: list[dict[str, Node]]
    binding_names: frozenset[str]
    let_names: frozenset[str]
    let_count: int
    parent: Frame | None = None
    procedure: str = ""
    prefix: str = ""
    uses: tuple[Location, ...] = ()
    parameters: dict[str, str] = field(default_factory=dict)
    arguments: dict[str, Node] = field(default_factory=dict)

    def add_values(self, names: Collection[str]) -> None:
        self.binding_names = self.binding_names.union(names)
        self.let_names = self.let_names.union(names)

    def list_procedures(self) -> list[str]:
        return [self.procedure, *self.parent.list_procedures()] if self.parent else []

    def resolve_table(self, node: Node) -> Node:
        """Return the argument of the `table` parameter that `node` names, or else `node`."""
        return (
            self.arguments[name] if self.parameters.get(name := get_text(node)) == "table" else node
        )


def build_frame(
    owner: Node,
    parent: Frame | None = None,
    procedure: str = "",
    prefix: str = "",
    use: Location | None = None,
) -> Frame:
    """Return the frame for the steps of `owner`, which is an operation or a procedure."""
    steps = [node.entries for node in iter_step_nodes(owner)]
    named = [step for step in steps if "as" in step]
    let_names = {name for step in steps if "let" in step for name in get_entries(step["let"])}
    binding_names = frozenset(let_names.union(get_text(step["as"]) for step in named))
    let_count, loops = len(let_names), [step for step in named if "for_each" in step]
    let_names.update(get_text(step["as"]) for step in loops if get_text(step["for_each"]))
    uses = (Location(use.file, use.line, use.column), *use.uses) if use else ()
    return Frame(
        get_entries(owner).get("steps"),
        steps,
        binding_names,
        frozenset(let_names),
        let_count,
        parent,
        procedure,
        prefix,
        uses,
    )
