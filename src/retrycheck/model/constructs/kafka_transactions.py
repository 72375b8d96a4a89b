"""Lower `transactional`: the direct publishes of an attempt commit with its acknowledgement.

Their values are bound where they are written, and one transaction after the last step publishes
them through an outbox. Kafka commits once for each offset. An inbox by identity stands for that
only if no message has two offsets. Otherwise it would hide the second one, so each delivery
publishes.
"""

from msgspec.structs import replace

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.constructs.topics import TRANSACTION_OUTBOX, Subscription
from retrycheck.model.declarations import Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Expression,
    is_stable,
    join_conditions,
)
from retrycheck.model.rewriting import map_blocks
from retrycheck.model.steps import If, Insert, Let, Publish, Return, Step, Transaction, iter_steps
from retrycheck.model.syntax.nodes import get_entries


def defer_publishes(
    blocks: BlockCompiler, operation: Entries, subscription: Subscription, steps: Block
) -> Block:
    deferrer = _Deferrer(blocks)
    body = deferrer.convert_block(steps, is_conditional=False)
    if not deferrer.publishes:
        return steps
    location = get_entries(operation["subscribe"])["transactional"].get_key_location()
    commit = tuple(deferrer.publishes)
    if blocks.context.imports.get_topic(subscription.topic).get_options().has_single_offsets:
        name = f"offsets of {blocks.operation_name}"
        key = blocks.add_generated_table(
            name, Table((), initial="absent", bookkeeping=True), location
        )
        binding = blocks.generate_name("is_uncommitted")
        index = blocks.add_generated_step(location)
        commit = (
            Insert(index, name, key, on_conflict="ignore", binding=binding, bookkeeping=True),
            If(blocks.add_generated_step(location), Binding(binding), commit, note=""),
        )
    return (*body, Transaction(blocks.add_generated_step(location), commit), *deferrer.returns)


class _Deferrer:
    """Moves each direct publish to `publishes`, and each `return` after one to `returns`.

    Such a `return` binds one of `_endings` instead, which skips the remaining steps.
    """

    def __init__(self, blocks: BlockCompiler) -> None:
        self.publishes: list[Step] = []
        self.returns: list[Step] = []
        self._blocks = blocks
        self._endings: list[Binding] = []
        self._has_published = False

    def convert_block(self, steps: Block, is_conditional: bool = True) -> Block:
        converted: list[Step] = []
        for position, step in enumerate(steps):
            return_count = len(self.returns)
            converted += self._convert_step(step, is_conditional)
            if isinstance(step, Return) and len(self.returns) > return_count:
                break
            if len(self.returns) > return_count and (rest := steps[position + 1 :]):
                endings = self._endings[return_count:]
                is_running = join_conditions(Binary("==", e, Constant(None)) for e in endings)
                converted.append(self._build_if(step, is_running, self.convert_block(rest)))
                break
        return tuple(converted)

    def _convert_step(self, step: Step, is_conditional: bool) -> list[Step]:
        if isinstance(step, Publish) and step.outbox is None:
            return self._defer_publish(step, is_conditional)
        if isinstance(step, Return) and self._has_published:
            return self._defer_return(step)
        if isinstance(step, If):
            had_published = self._has_published
            then_steps = self.convert_block(step.then_steps)
            has_published, self._has_published = self._has_published, had_published
            else_steps = self.convert_block(step.else_steps)
            self._has_published |= has_published
            return [replace(step, then_steps=then_steps, else_steps=else_steps)]
        return_count = len(self.returns)
        converted = map_blocks(step, self.convert_block)
        if isinstance(step, Transaction) and step.on_error is not None:
            deferred = {item.index for item in iter_steps(tuple(self.returns[return_count:]))}
            for item in (item for item in iter_steps(step.steps) if item.index in deferred):
                self._report(item, "a `return` after a publish cannot be under an `on_error`")
        return [converted]

    def _defer_publish(self, step: Publish, is_conditional: bool) -> list[Step]:
        blocks = self._blocks
        self._has_published = True
        if step.on_error is not None:
            self._report(step, "a publish cannot have `on_error`")
        bindings: list[tuple[str, Expression]] = []
        values = dict(step.values)
        for field, value in step.values.items():
            if not is_stable(value):
                bindings.append((blocks.generate_name(f"{step.topic}.{field}"), value))
                values[field] = Binding(bindings[-1][0])
        outbox = f"{blocks.context.name}.{TRANSACTION_OUTBOX}"
        deferred: Step = replace(step, values=values, outbox=outbox)
        if is_conditional:
            bindings.append((blocks.generate_name(f"publishes {step.topic}"), Constant(True)))
            is_sent = Binary("==", Binding(bindings[-1][0]), Constant(True))
            deferred = self._build_if(step, is_sent, (deferred,))
        self.publishes.append(deferred)
        return [Let(self._add_step(step), tuple(bindings))] if bindings else []

    def _defer_return(self, step: Return) -> list[Step]:
        if step.rollback:
            self._report(step, "a `return` after a publish cannot have `rollback`")
        ending = Binding(self._blocks.generate_name(f"returns {step.status}"))
        self._endings.append(ending)
        is_reached = Binary("==", ending, Constant(True))
        self.returns.append(self._build_if(step, is_reached, (step,)))
        return [Let(self._add_step(step), ((ending.name, Constant(True)),))]

    def _report(self, step: Step, text: str) -> None:
        message = f"with `transactional`, {text}"
        hint = "move the publish after the transaction and its `return` steps, without `on_error`"
        location = self._blocks.locations[step.index]
        self._blocks.reader.report(location, "unsupported-construct", message, hint)

    def _add_step(self, origin: Step) -> int:
        return self._blocks.add_generated_step(self._blocks.locations[origin.index])

    def _build_if(self, origin: Step, condition: Expression, steps: Block) -> If:
        return If(self._add_step(origin), condition, steps, note="")
