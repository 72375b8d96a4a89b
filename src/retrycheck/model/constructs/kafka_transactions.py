"""Lower `transactional`: the direct publishes of an attempt commit with its acknowledgement.

Their values are bound where they are written, and one transaction after the last step publishes
them through an outbox. Kafka commits once for each offset. An inbox by identity stands for that
only if no message has two offsets. Otherwise it would hide the second one, so each delivery
publishes.
"""

from collections.abc import Callable

from msgspec.structs import replace

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.constructs.topics import TRANSACTION_OUTBOX, Subscription
from retrycheck.model.declarations import Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    is_stable,
    join_conditions,
)
from retrycheck.model.rewriting import map_blocks
from retrycheck.model.steps import (
    Call,
    If,
    Insert,
    Let,
    Lookup,
    Publish,
    Return,
    Step,
    Transaction,
    iter_steps,
)
from retrycheck.model.syntax.nodes import get_entries


def defer_publishes(
    blocks: BlockCompiler, operation: Entries, subscription: Subscription, steps: Block
) -> Block:
    location = get_entries(operation["subscribe"])["transactional"].get_key_location()
    options = blocks.context.imports.get_topic(subscription.topic).get_options()

    def build_commit(publishes: Block) -> Step:
        if options.has_single_offsets:
            name, table = (
                f"offsets of {blocks.operation_name}",
                Table((), {}, "absent", role="offsets"),
            )
            key = blocks.add_generated_table(name, replace(table, bookkeeping=True), location)
            binding = blocks.generate_name("is_uncommitted")
            index = blocks.add_generated_step(location)
            publishes = (
                Insert(index, name, key, on_conflict="ignore", binding=binding, bookkeeping=True),
                If(blocks.add_generated_step(location), Binding(binding), publishes, note=""),
            )
        return Transaction(blocks.add_generated_step(location), publishes)

    return _Deferrer(blocks, build_commit).convert_to_end(steps)


class _Deferrer:
    """Moves each direct publish to `publishes`, and each `return` after one to `returns`.

    Such a `return` binds one of `_endings` instead, which skips the remaining steps.
    """

    def __init__(self, blocks: BlockCompiler, build_commit: Callable[[Block], Step]) -> None:
        self._build_commit = build_commit
        self._is_enclosed = False
        self.publishes: list[Step] = []
        self.returns: list[Step] = []
        self._blocks = blocks
        self._endings: list[Binding] = []
        self._has_published = False

    def convert_to_end(self, steps: Block) -> Block:
        """The attempt returns at the end of `steps`, if not before."""
        ending = steps[-1:] if steps and isinstance(steps[-1], Return) else ()
        body = self.convert_block(steps[: len(steps) - len(ending)], is_conditional=False)
        commit = (self._build_commit(tuple(self.publishes)),) if self.publishes else ()
        return (*body, *commit, *self.returns, *ending)

    def convert_block(self, steps: Block, is_conditional: bool = True) -> Block:
        is_final = is_conditional and bool(steps) and isinstance(steps[-1], Return)
        if is_final and not (self._has_published or self._is_enclosed):
            # No other path has these publishes, so they need no flags.
            return _Deferrer(self._blocks, self._build_commit).convert_to_end(steps)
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
        if isinstance(step, Call | Lookup) and step.on_timeout:
            return [self._convert_timeout(step)]
        for item in iter_steps(getattr(step, "on_error", None) or ()):
            if isinstance(item, Publish) and item.outbox is None:
                self._report(item, "a publish cannot be among the steps of an `on_error`")
        return_count = len(self.returns)
        was_enclosed, self._is_enclosed = self._is_enclosed, True
        converted = map_blocks(step, self.convert_block)
        self._is_enclosed = was_enclosed
        if isinstance(step, Transaction) and step.on_error is not None:
            deferred = {item.index for item in iter_steps(tuple(self.returns[return_count:]))}
            for item in (item for item in iter_steps(step.steps) if item.index in deferred):
                self._report(item, "a `return` after a publish cannot be under an `on_error`")
        return [converted]

    def _convert_timeout(self, call: Call | Lookup) -> Step:
        """A publish after a timeout also tests the outcome, as the lints follow no flag there."""
        count, binding = (
            len(self.publishes),
            call.binding or self._blocks.generate_name(call.target),
        )
        converted = map_blocks(call, self.convert_block)
        has_timed_out = Binary("==", BindingMember(binding, "outcome"), Constant("timeout"))
        self.publishes[count:] = [
            self._build_if(call, has_timed_out, (publish,)) for publish in self.publishes[count:]
        ]
        return replace(converted, binding=binding) if self.publishes[count:] else converted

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
