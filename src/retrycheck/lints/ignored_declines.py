"""Work that follows a failed outcome or a rejection, exactly as it follows a success.

The failure is followed through bindings and rows of the attempt, the status of a callee, and the
fields of a message, a request or a job. A step is exempt only if it tests or uses the failure.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.data_flows import DataFlow, collect_members, list_outcome_variables
from retrycheck.analysis.footprints import is_send
from retrycheck.analysis.reachability import (
    collect_reached_steps,
    collect_statuses,
    decide_condition,
)
from retrycheck.lints.failure_paths import (
    FailurePaths,
    Path,
    find_literal,
    follow_values,
    map_written_values,
)
from retrycheck.lints.questions.sites import get_flow, get_profile, list_receivers
from retrycheck.model.expressions import Expression, InputField, RowColumn
from retrycheck.model.steps import Call, Return, Step, Write, get_step_target, iter_steps
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.relations.views import derive_relation
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard

_ADVICE = "`reconciles` if the later steps are right whether or not it was applied."


class _Answers(NamedTuple):
    """A target can answer `failure` after a failed outcome, and `successes` otherwise.

    `failure` is `None` if the status depends on the failure in an unknown way. With `has_values`,
    the values of its result can also tell the two apart.
    """

    failure: str | None
    successes: frozenset[str]
    has_values: bool = False


class _Input(NamedTuple):
    """The `literals` among the fields of an input, and the fields that use the failure."""

    literals: frozenset[tuple[str, Scalar]]
    carriers: frozenset[str]


def iter_ignored_declines(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    flow, tracer = profile.get_data_flow(name), _FailureTracer(relations)
    for call in _iter_needed_calls(flow):
        handler = {step.index for step in iter_steps(call.on_timeout or ())}
        for paths in tracer.iter_paths(flow, call, includes_queries=True):
            for step in _iter_ignoring_work(relations, paths):
                if step.index not in handler:
                    target = get_step_target(step)
                    reason = _describe_own_work(call, paths.cause, target)
                    yield Hazard(name, "follows_success", target, reason)
            for receiver, target in _iter_ignoring_receivers(relations, name, paths):
                reason = (
                    f"If {paths.cause}, {receiver} gets that in its input, and does its work on "
                    f"{target} as after a success. Test that field there, or mark the call of "
                    f"{call.target} {_ADVICE}"
                )
                yield Hazard(name, "follows_success", target, reason)


def _describe_own_work(call: Call, cause: str, target: str) -> str:
    if not call.calls_operation:
        return (
            f"If {cause}, it does its work on {target} as after a success. Test the `outcome`, or "
            f"mark the call {_ADVICE}"
        )
    return (
        f"If {cause}, this operation does its work on {target} as after a success. Let "
        f"{call.target} return another status and test that first, or mark either call {_ADVICE}"
    )


def _iter_ignoring_work(relations: Relations, paths: FailurePaths) -> Iterator[Step]:
    steps = (step for step in paths.flow.steps if paths.ignores_failure(step))
    return (step for step in steps if can_do_work(step, relations.externals))


def _iter_ignoring_receivers(
    relations: Relations, name: str, first: FailurePaths
) -> Iterator[tuple[str, str]]:
    """Yield each operation whose input has the failure, with a target of work that ignores it."""
    pending, visited = [(name, first)], set[tuple[str, _Input, frozenset[_Input]]]()
    for sender, paths in pending:
        successes = defaultdict[str, set[_Input]](set)
        for path in paths.successes:
            for receiver, success in _iter_inputs(relations, sender, paths, path):
                successes[receiver].add(success)
        for receiver, failed in _iter_inputs(relations, sender, paths, paths.failed):
            key = receiver, failed, frozenset(successes[receiver])
            carriers = _collect_carrying_fields(failed, successes[receiver])
            if not (carriers and successes[receiver]) or key in visited:
                continue
            visited.add(key)
            flow = get_flow(relations, receiver)
            failed_path, *success_paths = (
                follow_values(flow, {InputField(n): value for n, value in each.literals}, None)
                for each in (failed, *successes[receiver])
            )
            fields = map(InputField, carriers)
            received = FailurePaths(flow, paths.cause, failed_path, success_paths, fields)
            pending.append((receiver, received))
            for step in _iter_ignoring_work(relations, received):
                yield receiver, get_step_target(step)


def _collect_carrying_fields(failed: _Input, successes: set[_Input]) -> set[str]:
    differences = (failed.literals ^ success.literals for success in successes)
    return {name for difference in differences for name, _ in difference} | failed.carriers


def _iter_inputs(
    relations: Relations, name: str, paths: FailurePaths, path: Path
) -> Iterator[tuple[str, _Input]]:
    """Yield the inputs that `path` gives to receivers and pollers, if the outcome affects them."""
    flow = paths.flow
    for step in (step for step in flow.steps if step.index in path.indexes):
        if not (is_send(step) or isinstance(step, Write)) or paths.has_undecided_test(step):
            continue
        values = map_written_values(step) if isinstance(step, Write) else step.values
        carriers = frozenset(n for n, value in values.items() if paths.uses_failure([value]))
        if step.bookkeeping or not (carriers or paths.is_selected(step)):
            continue
        found = {n: find_literal(flow, value, path.known) for n, value in values.items()}
        literals = {n: literal.value for n, literal in found.items() if literal is not None}
        receivers = (
            _iter_pollers(relations, name, step, literals)
            if isinstance(step, Write)
            else list_receivers(relations, step)
        )
        yield from ((each, _Input(frozenset(literals.items()), carriers)) for each in receivers)


def _iter_pollers(
    relations: Relations, name: str, write: Write, literals: Mapping[str, Scalar]
) -> Iterator[str]:
    """A poller that selects its rows by one of `literals` has tested it."""
    profile = get_profile(relations, name)
    known: dict[Expression, Scalar] = {RowColumn(n): value for n, value in literals.items()}
    for poller, operation in profile.pollers.items():
        if operation.poll and operation.poll.table == write.table and poller != name:
            where, flow = operation.poll.where, profile.get_data_flow(poller)
            if where is None or decide_condition(flow, where, known) is not False:
                yield poller


class _FailureTracer:
    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._causes: dict[str, dict[_Answers, str]] = {}

    def iter_paths(
        self, flow: DataFlow, call: Call, includes_queries: bool = False
    ) -> Iterator[FailurePaths]:
        """A query that fails leaves no work undone, so only its own caller has to test it."""
        for answers, cause in self._map_causes(call, includes_queries).items():
            outcomes = list_outcome_variables(flow, call)
            members = collect_members(flow.top_steps).get(call.binding, {}).values()
            failed, *successes = (
                follow_values(flow, dict.fromkeys(outcomes, outcome) if outcome else {}, call)
                for outcome in (answers.failure, *sorted(answers.successes))
            )
            carriers = (*outcomes, *(members if answers.has_values else ()))
            yield FailurePaths(flow, cause, failed, successes, carriers, members)

    def _map_causes(self, call: Call, includes_queries: bool) -> Mapping[_Answers, str]:
        if not call.calls_operation:
            external = self._relations.externals[call.target]
            is_omitted = external.idempotency == "read_only" and not includes_queries
            failures = () if is_omitted else external.failed_outcomes
            successes = frozenset(external.outcomes).difference(failures)
            return {
                _Answers(failure, successes): f"{call.target} yields {failure}"
                for failure in failures
            }
        if call.target not in self._causes:
            causes = self._causes[call.target] = {}
            if _can_meet_failure(self._relations, call.target):
                for answers, cause in list(self._iter_answers(call.target)):
                    causes.setdefault(answers, cause)
        return self._causes[call.target]

    def _iter_answers(self, name: str) -> Iterator[tuple[_Answers, str]]:
        flow = get_flow(self._relations, name)
        returns = [step for step in flow.steps if isinstance(step, Return)]
        rejections = {step.index: step.status for step in returns if step.rejected}
        others = collect_reached_steps(flow, {}) - rejections.keys()
        accepted = frozenset(collect_statuses(flow, others))
        for rejection in sorted(set(rejections.values()) - accepted):
            yield _Answers(rejection, accepted), f"{name} rejects a request with {rejection}"
        for call in _iter_needed_calls(flow):
            for paths in self.iter_paths(flow, call):
                indexes = set[int]().union(*(path.indexes for path in paths.successes))
                statuses = frozenset(collect_statuses(flow, indexes))
                has_values = any(
                    paths.uses_failure(step.values.values()) or paths.is_selected(step)
                    for step in returns
                    if step.values
                )
                failures = sorted(collect_statuses(flow, paths.failed.indexes))
                is_undecided = len(failures) > 1 and any(map(paths.has_undecided_test, returns))
                for status in (None,) if is_undecided else failures:
                    yield _Answers(status, statuses, has_values), paths.cause


def _iter_needed_calls(flow: DataFlow) -> Iterator[Call]:
    calls = (step for step in flow.steps if isinstance(step, Call))
    return (call for call in calls if not (call.bookkeeping or call.reconciles))


def _can_meet_failure(relations: Relations, callee: str) -> bool:
    """Most edits leave these summaries equal, and then need no new analysis of the callers."""
    names = [callee]
    for name in names:
        has_failure, callees = _summarize_calls(relations, name)[None]
        if has_failure:
            return True
        names += (other for other in callees if other not in names)
    return False


@derive_relation()
def _summarize_calls(relations: Relations, name: str) -> Mapping[None, tuple[bool, list[str]]]:
    """Return whether `name` can reject or meet a failed outcome, and the operations it needs."""
    flow = get_flow(relations, name)
    calls = list(_iter_needed_calls(flow))
    can_reject = any(isinstance(step, Return) and step.rejected for step in flow.steps)
    externals = (relations.externals[call.target] for call in calls if not call.calls_operation)
    callees = dict.fromkeys(call.target for call in calls if call.calls_operation)
    return {
        None: (can_reject or any(external.failed_outcomes for external in externals), list(callees))
    }
