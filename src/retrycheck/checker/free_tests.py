"""Lets each comparison that depends on some counters have either result, whatever their values."""

from collections.abc import Collection

from msgspec.structs import replace

from retrycheck.analysis.footprints import get_key
from retrycheck.checker.tested_counters import CounterTests
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Binary, Expression, InputField, Unary
from retrycheck.model.rewriting import NO_INDEX, expand_steps, map_expressions, renumber_steps
from retrycheck.model.steps import Call, PrefixRead, Read, Step, iter_count_expressions, iter_steps
from retrycheck.planner.intent.data_conditions import create_choice_test
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.limit_tests import COMPARISONS
from retrycheck.semantics.properties.value_locations import Location, iter_locations
from retrycheck.slices.slices import INTERNAL_TARGETS, ORACLE, Slice, edit_composition


def free_counter_tests(
    slice_: Slice, tests: CounterTests, counters: Collection[Location]
) -> Slice | None:
    """Return `None` if a key, a count or a poller uses one of `counters` in any way."""
    composition = slice_.composition
    assert composition is not None

    def uses_counter(operation: Operation, step: Step, value: Expression) -> bool:
        sources = tests.collect_sources(iter_locations(operation, step, value))
        return not sources.isdisjoint(counters)

    def has_other_use(operation: Operation) -> bool:
        start = Read(NO_INDEX, operation.poll.table if operation.poll else "", ())
        values = [
            *iter_count_expressions(composition.start_counts.get(operation.name, ())),
            *map(InputField, operation.input.identity),
            *filter(None, [operation.poll.where] if operation.poll else ()),
        ]
        return any(uses_counter(operation, start, value) for value in values) or any(
            uses_counter(operation, step, value)
            for step in iter_steps(operation.steps)
            for value in (
                *get_key(step),
                *iter_count_expressions(getattr(step, "counts", ())),
                *(step.values.values() if isinstance(step, Call) and step.key else ()),
                *filter(None, [step.where] if isinstance(step, PrefixRead) else ()),
            )
        )

    def convert_operation(operation: Operation) -> Operation:
        def expand_step(step: Step) -> tuple[Step, ...]:
            choices = list[Call]()

            def convert_value(value: Expression) -> Expression:
                if isinstance(value, Unary):
                    return replace(value, operand=convert_value(value.operand))
                if not isinstance(value, Binary):
                    return value
                if value.operator in COMPARISONS and uses_counter(operation, step, value):
                    binding = f"{ORACLE} test {step.index} {len(choices)}"
                    choices.append(Call(NO_INDEX, ORACLE, binding=binding))
                    return create_choice_test(binding)
                return replace(
                    value, left=convert_value(value.left), right=convert_value(value.right)
                )

            converted = map_expressions(step, convert_value)
            return (*choices, converted)

        return replace(
            operation, steps=renumber_steps(expand_steps(operation.steps, expand_step))[0]
        )

    operations = list_operations(slice_)
    if any(map(has_other_use, operations)):
        return None
    first, *peers = map(convert_operation, operations)
    externals = dict(sorted((slice_.externals | {ORACLE: INTERNAL_TARGETS[ORACLE]}).items()))
    variant = replace(slice_, operation=first, peers=tuple(peers), externals=externals)
    return edit_composition(variant, has_later_rows=False, reports_marks=False)
