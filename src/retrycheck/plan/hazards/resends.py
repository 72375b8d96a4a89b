"""Work that is sent again under another key: see "Resends" in docs/dependencies.md."""

import functools
from collections import defaultdict
from collections.abc import Iterator, Mapping

from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expired,
    Expression,
    Fresh,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import (
    Call,
    Insert,
    Lookup,
    Publish,
    Read,
    Step,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.plan.collisions import is_key_stored
from retrycheck.plan.data_flows import DataFlow
from retrycheck.plan.footprints import get_output_channel, is_send
from retrycheck.plan.hazards.cell_accesses import get_assignments
from retrycheck.plan.hazards.remote_marks import bind_marked_row, is_guarded_by
from retrycheck.plan.hazards.repeated_jobs import (
    get_label,
    iter_feeding_writes,
    list_subscribers,
    map_row_values,
)
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.hazards.version_guards import is_column, is_increment, list_guards
from retrycheck.plan.index import Relations
from retrycheck.plan.reachability import KnownValues, collect_reached_steps, decide_condition
from retrycheck.plan.routes import CalledStep, RouteFinder
from retrycheck.plan.terms import LocalValue, Term, substitute_term
from retrycheck.schema.requirements import get_service_name

_Fields = Mapping[str, Term] | None


class Resends:
    def __init__(self, relations: Relations, finder: RouteFinder) -> None:
        self._relations = relations
        self._finder = finder

    def iter_hazards(self, name: str) -> Iterator[Hazard]:
        if self._finder.get_profile(name).footprints[name].sends:
            yield from self._iter_fallbacks(name)
            yield from self._iter_sweepers(name)

    def _iter_fallbacks(self, name: str) -> Iterator[Hazard]:
        profile = self._finder.get_profile(name)
        for call in profile.footprints[name].steps:
            if not isinstance(call, Call) or call.on_timeout is None or call.bookkeeping:
                continue
            flow = profile.get_data_flow(name)
            outcome = BindingMember(call.binding or "", "outcome")
            after_timeout, *after_replies = (
                collect_reached_steps(flow, {outcome: value}, call)
                for value in ("timeout", *self._get_outcomes(call))
            )
            indexes = after_timeout - after_timeout.intersection(*after_replies)
            indexes.update(step.index for step in iter_steps(call.on_timeout))
            for send in filter(is_send, (flow.steps[index] for index in sorted(indexes))):
                for repeat in self._iter_duplicates(name, call, name, send, None):
                    yield _create_hazard(name, f"If its call of {call.target} times out", repeat)

    def _get_outcomes(self, call: Call) -> tuple[str, ...]:
        if call.calls_operation:
            return self._finder.get_profile(call.target).callees[call.target].outcomes
        return self._relations.externals[call.target].outcomes

    def _iter_sweepers(self, name: str) -> Iterator[Hazard]:
        """A sweeper that waits for `expired()` cannot know whether the first send took effect."""
        finder, profile = self._finder, self._finder.get_profile(name)
        if not any(each.poll for each in profile.service.operations.values()):
            return
        flow, own_steps = profile.get_data_flow(name), self._list_own_steps(name)
        for start, poller in iter_feeding_writes(finder, own_steps):
            where = poller.poll and poller.poll.where
            if poller.name == name or not where or Expired() not in iter_nodes([where]):
                continue
            row = map_row_values(finder, start)
            for first in own_steps:
                if not is_send(first.step) or not flow.can_both_run(start.step, first.step):
                    continue
                for second in self._list_own_steps(poller.name):
                    cause = f"If {poller.name} sends to {get_step_target(second.step)} again"
                    repeats = self._iter_duplicates(name, first.step, poller.name, second.step, row)
                    for repeat in repeats if isinstance(second.step, Publish | Call) else ():
                        if _are_same_kind(first.step, second.step) or _names_work(repeat.step):
                            yield _create_hazard(name, cause, repeat)

    def _list_own_steps(self, name: str) -> list[CalledStep]:
        return [each for each in self._finder.iter_called_steps(name) if each.step is each.entry]

    def _iter_duplicates(
        self, name: str, first: Step, sender: str, second: Step, fields: _Fields
    ) -> Iterator[CalledStep]:
        """Yield the work behind `second`, of `sender`, that adds to equal work behind `first`.

        `fields` is the input of `sender` in terms of that of `name`, unless the two are one.
        """
        repeats = self._map_work(sender, second)
        for label, originals in self._map_work(name, first).items() if repeats else ():
            for repeat in repeats.get(label, ()):
                if not any(self._is_absorbed(each, repeat, fields) for each in originals):
                    yield repeat

    def _map_work(self, name: str, entry: Step) -> dict[str, list[CalledStep]]:
        """Return the calls of externals and the increments to which `entry` leads, by label."""
        work: dict[str, list[CalledStep]] = defaultdict(list)
        get_subscribers = functools.partial(list_subscribers, self._relations)
        for called in self._finder.iter_called_steps(name, get_subscribers, [entry]):
            step = called.step
            if not isinstance(step, Call | Write) or step.bookkeeping or step.compensates:
                continue
            if isinstance(step, Write):
                for label in self._iter_additions(called, step):
                    work[repr((get_service_name(called.operation), step.table, label))].append(
                        called
                    )
            elif not step.calls_operation and (
                self._relations.externals[step.target].idempotency in ("none", "by_key")
            ):
                work[repr(get_label(self._finder, called))].append(called)
        return work

    def _iter_additions(self, called: CalledStep, write: Write) -> Iterator[object]:
        """Yield a label for each increment of `write`, and for a row that each run adds."""
        profile = self._finder.get_profile(called.operation)
        flow = profile.get_data_flow(called.operation)
        for column, value in get_assignments(write).items():
            total = flow.resolve_binding(value)
            if isinstance(total, Binary) and is_increment(flow, column, total):
                yield column, total.operator, self._finder.resolve_terms(called, [total.right])
        if isinstance(write, Insert) and (
            Fresh in map(type, flow.iter_nodes(write.key))
            or not profile.service.tables[write.table].unique
        ):
            terms = self._finder.resolve_terms(called, write.values.values())
            yield [*write.values, *(term for term in terms if not isinstance(term, LocalValue))]

    def _is_absorbed(self, original: CalledStep, repeat: CalledStep, fields: _Fields) -> bool:
        """Tell whether the two share an input, a provider key, or a row that guards them."""
        is_same_step = original.step is repeat.step
        return any(
            scope == other_scope
            and len(key) == len(other_key)
            and all(
                _can_be_equal(part, other if fields is None else substitute_term(other, fields))
                for part, other in zip(key, other_key, strict=True)
            )
            for scope, key in self._iter_keys(original, is_same_step)
            for other_scope, other_key in self._iter_keys(repeat, is_same_step)
        )

    def _iter_keys(
        self, called: CalledStep, follows_reads: bool
    ) -> Iterator[tuple[object, tuple[Term, ...]]]:
        """Yield each key that can deduplicate the work of `called`, after what holds that key.

        With `follows_reads`, the key of a row stands for a provider key that is read from it.
        """
        finder, name, work = self._finder, called.operation, called.step
        profile = finder.get_profile(name)
        flow, identity = (
            profile.get_data_flow(name),
            profile.service.operations[name].input.identity,
        )
        yield ("operation", name), tuple(called.fields[field] for field in identity)
        if isinstance(work, Call) and work.key:
            parts = _iter_key_sources(flow, work.key) if follows_reads else work.key
            key = finder.resolve_terms(called, parts)
            has_lookup = any(isinstance(step, Lookup) for step in flow.list_dependencies(work))
            is_stored = is_key_stored(self._relations.externals[work.target])
            if is_stored or has_lookup or work is called.entry:
                yield ("external", work.target), key
        for step in flow.steps:
            if (
                isinstance(step, Write)
                and profile.service.tables[step.table].unique
                and Fresh not in map(type, flow.iter_nodes(step.key))
                and _is_mark(flow, step, work)
                and is_guarded_by(flow, work, step.table)
            ):
                yield (
                    (profile.service.name, "table", step.table),
                    finder.resolve_terms(called, step.key),
                )


def _iter_key_sources(flow: DataFlow, key: tuple[Expression, ...]) -> Iterator[Expression]:
    for part in map(flow.resolve_binding, key):
        read = flow.find_definition(part.binding) if isinstance(part, BindingMember) else None
        yield from read.key if isinstance(read, Read) else [part]


def _is_mark(flow: DataFlow, write: Write, work: Step) -> bool:
    """Tell whether `write` can stop a repeat of `work`.

    An increment can only if its column must equal a field, as a version from the message does.
    """
    if not (assignments := get_assignments(write)):
        return True
    row = write.table, write.key
    tests: list[Step] = [
        step
        for step in flow.steps
        if isinstance(step, Read | Write) and (step.table, step.key) == row
    ]
    literals: KnownValues = {
        RowColumn(name): v.value for name, v in assignments.items() if isinstance(v, Constant)
    }
    where = work.where if isinstance(work, Write) and work in tests else None
    if (where and decide_condition(flow, where, literals) is False) or (
        work.index not in collect_reached_steps(flow, bind_marked_row(flow, tests, write))
    ):
        return True
    for test in (n for n in flow.iter_nodes(list_guards(flow, work)) if isinstance(n, Binary)):
        sides = [flow.resolve_binding(side) for side in (test.left, test.right)]
        equals_field = test.operator in ("==", "!=") and bool(flow.collect_fields(sides))
        for column, value in assignments.items():
            is_tested = any(is_column(side, column) for side in sides)
            if (
                is_tested
                and not isinstance(value, Constant)
                and (equals_field or not is_increment(flow, column, value))
            ):
                return True
    return False


def _names_work(step: Step) -> bool:
    """Tell whether the `values` of a call say what it does, and no literal in its key does."""
    return isinstance(step, Call) and bool(step.values) and Constant not in map(type, step.key)


def _are_same_kind(first: Publish | Call, second: Step) -> bool:
    """Tell whether two sends have one receiver and equal literals, apart from integers."""
    return (
        is_send(second)
        and get_output_channel(first) == get_output_channel(second)
        and _map_non_integer_literals(first) == _map_non_integer_literals(second)
    )


def _map_non_integer_literals(send: Publish | Call) -> dict[str, Constant]:
    values = send.values.items()
    return {n: v for n, v in values if isinstance(v, Constant) and type(v.value) is not int}


def _can_be_equal(first: Term, second: Term) -> bool:
    """A value that is read can be the key that the other operation has stored."""
    return first == second or any(
        isinstance(term, LocalValue) and isinstance(term.expression, BindingMember)
        for term in (first, second)
    )


def _create_hazard(name: str, cause: str, repeat: CalledStep) -> Hazard:
    target = get_step_target(repeat.step)
    reason = (
        f"{cause}, the first send can have taken effect, and {repeat.operation} repeats the work "
        f"on {target} under another key. Keep the key of the first send. If the two are different "
        "work, give them different literals in `values`."
    )
    return Hazard(name, "shares_job_key", target, reason)
