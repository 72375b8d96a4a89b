"""Compile the `counts` of an operation and of its steps."""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.arguments import ArgumentCompiler, Entries
from retrycheck.model.compiler.contexts import ServiceContext
from retrycheck.model.compiler.expression_parser import ExpressionParser
from retrycheck.model.compiler.scopes import Scope
from retrycheck.model.compiler.value_types import INTEGER
from retrycheck.model.expressions import Constant, Expression, join_conditions
from retrycheck.model.intent import Count, EffectKey, OperationCounts
from retrycheck.model.rewriting import map_count_expressions, replace_operands
from retrycheck.model.steps import iter_count_expressions
from retrycheck.model.syntax.nodes import MappingNode, Node, is_null
from retrycheck.model.syntax.reader import get_text
from retrycheck.model.syntax.references import get_call_namespace, get_export_key


class CountCompiler:
    """Collects the counts of one operation. Each is compiled in the scope of its step."""

    def __init__(
        self,
        context: ServiceContext,
        scope: Scope,
        parser: ExpressionParser,
        arguments: ArgumentCompiler,
    ) -> None:
        self._imports = context.imports
        self._reader = context.reader
        self._scope = scope
        self._parser = parser
        self._arguments = arguments
        self._counts: list[Count] = []
        self._effect_keys: list[EffectKey] = []

    def build_counts(self) -> OperationCounts:
        return OperationCounts(tuple(self._counts), tuple(self._effect_keys))

    def iter_values(self, index: int) -> Iterator[Expression]:
        """Yield the expressions in the `counts` of the step at `index`."""
        yield from iter_count_expressions(tuple(c for c in self._counts if c.index == index))
        yield from (
            value for key in self._effect_keys if key.index == index for value in key.values
        )

    def replace_operands(self, index: int, replacements: Mapping[Expression, Expression]) -> None:
        counts = map_count_expressions(
            self.build_counts(),
            lambda other, value: replace_operands(value, replacements) if other == index else value,
        )
        self._counts, self._effect_keys = list(counts.counts), list(counts.effect_keys)

    def restrict_operation(self, condition: Expression) -> None:
        """Let the operation itself count only the inputs that meet `condition`."""
        self._counts = [
            replace(count, when=join_conditions(filter(None, (condition, count.when))))
            for count in self._counts
        ]

    def renumber_steps(self, indexes: Mapping[int, int]) -> None:
        """`indexes` has the new index of each step that is left."""
        counts = [
            count if count.index is None else replace(count, index=indexes[count.index])
            for count in self._counts
            if count.index is None or count.index in indexes
        ]
        keys = (key for key in self._effect_keys if key.index in indexes)
        self._counts = sorted(counts, key=lambda count: -1 if count.index is None else count.index)
        self._effect_keys = [EffectKey(indexes[key.index], key.values) for key in keys]

    def add_operation(self, entries: Entries) -> None:
        self._add_counts(entries.get("counts"), "", None)

    def add_step(self, index: int, entries: Entries) -> None:
        if (node := entries.get("counts")) is None:
            return
        target = get_text(entries.get("call"))
        if get_call_namespace(target) == "operation":
            message = "a call of an operation cannot have `counts`"
            hint = f"put `counts` on `{target}`, or on the step of it that does the work"
            self._reader.report(node.get_key_location(), "conflicting-keys", message, hint)
        elif self._imports.is_read_only(target):
            message = "a call of a `read_only` external does no work, so it never counts"
            hint = "put `counts` on a step that does work"
            self._reader.report(node.get_key_location(), "conflicting-keys", message, hint)
        else:
            self._add_counts(node, target, index)

    def _add_counts(self, node: Node | None, external: str, index: int | None) -> None:
        # The sites of `fresh()` in the steps keep their numbers.
        fresh_count = self._scope.fresh_count
        for name, item in sorted(self._reader.read_mapping(node, "`counts`").items()):
            if "." in name:
                self._counts.append(self._compile_count(index, name, item))
            elif index is not None and name == external != "":
                self._effect_keys.append(EffectKey(index, self._compile_effect_key(external, item)))
            else:
                message = f"`{name}` is not a counter" + (external and f" or `{external}`")
                hint = "write `<flow>.<counter>`, or on a call the name of its external"
                self._reader.report(item.get_key_location(), "unknown-name", message, hint)
        self._scope.fresh_count = fresh_count

    def _compile_effect_key(self, external: str, node: Node) -> tuple[Expression, ...]:
        """An external without `once_per` is valid, as another repository may declare that."""
        export = self._imports.exports.get(get_export_key("external", external))
        names = export.effect.once_per if export and export.effect else None
        subject = f"the `once_per` of `{external}`"
        return self._compile_key(node, names if isinstance(names, tuple) else (), subject)

    def _compile_count(self, index: int | None, name: str, node: Node) -> Count:
        flow_name, _, counter = name.partition(".")
        location = node.get_key_location()
        flow = self._imports.find_export(self._reader, "flow", flow_name, location).flow
        if not flow_name:
            hint = "write `<flow>.<counter>`"
            self._reader.report(location, "invalid-name", f"`{name}` names no flow", hint)
        elif flow is not None and counter not in flow.counters:
            noun = f"a counter of `{flow_name}`"
            self._reader.report_unknown_name(location, noun, counter, flow.counters)
        is_long = isinstance(node, MappingNode)
        entries = self._reader.read_record(node, grammar.COUNTER) if is_long else {"key": node}
        key: tuple[Expression, ...] = ()
        amount: Expression = Constant(1)
        if "key" in entries:
            subject = f"the key of `{flow_name}`"
            key = self._compile_key(entries["key"], flow.key if flow else (), subject)
        if "amount" in entries:
            term = self._parser.compile_value(entries["amount"], INTEGER)
            amount = term.expression
            if term.value_type.opaque or term.value_type.literals == (None,):
                message = f"`amount` must be an int, not {term.value_type.describe()}"
                hint = "use an `int` field or column"
                self._reader.report(entries["amount"], "type-mismatch", message, hint)
        when = self._parser.compile_condition(entries["when"]) if "when" in entries else None
        for expression in filter(None, (*key, amount, when)):
            hint = "use the input, or a value that an earlier step binds"
            self._parser.check_functions(node, expression, "a count", hint=hint)
        return Count(index, flow_name, counter, key, amount, when)

    def _compile_key(
        self, node: Node, names: tuple[str, ...], subject: str
    ) -> tuple[Expression, ...]:
        """`names` is empty if the number of values is unknown."""
        key = tuple(term.expression for term in self._arguments.compile_key(node, "call", ""))
        if not is_null(node) and len(key) != len(names or key or [None]):
            message = f"{subject} needs {len(names) or 1} value(s), not {len(key)}"
            hint = f"give a value for each of: {', '.join(names)}" if names else "give a value"
            self._reader.report(node, "key-arity", message, hint)
        return key
