"""Marks of work done that no slice shows to be shared or early."""

from collections.abc import Collection, Iterable, Iterator, Mapping

from retrycheck.analysis.data_flows import DataFlow, memoize_by_step
from retrycheck.analysis.divergence import END_INDEX
from retrycheck.analysis.reachability import (
    collect_decided_steps,
    collect_reached_steps,
    collect_statuses,
    decide_condition,
)
from retrycheck.analysis.terms import Term
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    Fresh,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import (
    Call,
    Insert,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    Update,
    Write,
)
from retrycheck.model.targets import get_qualified_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import CalledStep, Route, RouteFinder
from retrycheck.relations.shared_senders import SharedSenders
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard

_Work = Write | Publish | Call
# The service, the table and the key of a row.
_Row = tuple[str, str, tuple[Term, ...]]


def iter_remote_marks(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    return _RemoteMarks(relations).iter_hazards(name)


class _RemoteMarks:
    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._finder = RouteFinder(relations.profiles, relations.sending_services)
        self._senders = SharedSenders(self._finder)

    def iter_hazards(self, name: str) -> Iterator[Hazard]:
        profile = self._finder.get_profile(name)
        footprint = profile.footprints[name]
        for step in footprint.steps:
            if isinstance(step, Call) and step.calls_operation and step.binding:
                yield from self._iter_callee_marks(name, step)
            elif isinstance(step, Insert) and profile.service.operations[name].poll is None:
                is_inbox = step.bookkeeping or all(type(v) is Fresh for v in step.values.values())
                if is_inbox and profile.service.tables[step.table].unique:
                    yield from self._iter_shared_identifiers(name, step)

    def _get_flow(self, name: str) -> DataFlow:
        return self._finder.get_profile(name).get_data_flow(name)

    def _select_unshared(self, work: list[_Work], peer: str) -> list[_Work]:
        shared = list(map(_describe_work, _list_work(self._relations, peer)))
        return [step for step in work if _describe_work(step) not in shared]

    def _get_row(self, called: CalledStep) -> _Row:
        assert isinstance(called.step, TableStatement)
        key = self._finder.resolve_terms(called, called.step.key)
        return get_service_name(called.operation), called.step.table, key

    def _iter_callee_marks(self, name: str, test: Call) -> Iterator[Hazard]:
        """The status of `test` makes the operation skip work once it has written some row."""
        flow = self._get_flow(name)
        if not any(flow.depends_on(step, test) for step in _list_work(self._relations, name)):
            return
        steps = [e for e in self._finder.iter_called_steps(name) if e.operation != name]
        statements = [e for e in steps if isinstance(e.step, TableStatement)]
        for mark in (
            statement for statement in statements if isinstance(statement.step, Insert | Update)
        ):
            row = self._get_row(mark)
            tests = [t for t in statements if t.entry is test and self._get_row(t) == row]
            if not (statuses := self._collect_marked_statuses(test.target, tests, mark.step)):
                continue
            skipped = list_skipped_work(self._relations, name, test, statuses)
            # The totals show the loss after a call that is work, and also its other status.
            for work in skipped if test.bookkeeping else ():
                if mark.entry.index < work.index and flow.can_both_run(mark.entry, work):
                    target = get_qualified_target(work)[1]
                    reason = (
                        f"{mark.operation} commits the row of {row[1]} before the step on "
                        f"{target}. After a crash between the two, {test.target} tells the retry "
                        "to skip that step. Write the mark after the work."
                    )
                    yield Hazard(name, "owns_marks", target, reason)
            for peer in self._iter_other_writers(name, row) if skipped else ():
                for work in self._select_unshared(skipped, peer):
                    yield _create_shared_hazard(name, peer, row[1], work)

    def _collect_marked_statuses(
        self, name: str, tests: list[CalledStep], mark: Step, callers: tuple[str, ...] = ()
    ) -> set[str]:
        """Return what `name` answers once `tests`, its own or a callee's, have met `mark`."""
        flow, reached = self._get_flow(name), set[int]()
        if own_tests := [test.step for test in tests if test.operation == name]:
            known = bind_marked_row(flow, own_tests, mark)
            reached = collect_decided_steps(flow, known, own_tests[0])
        for call in flow.steps if tests and not own_tests and name not in callers else ():
            if isinstance(call, Call) and call.calls_operation and call.binding:
                outcome = BindingMember(call.binding, "outcome")
                path = (*callers, name)
                for status in self._collect_marked_statuses(call.target, tests, mark, path):
                    reached |= collect_decided_steps(flow, {outcome: status}, call)
        return collect_statuses(flow, reached)

    def _iter_other_writers(self, name: str, row: _Row) -> Iterator[str]:
        """Yield the other subscribers of the topic of `name` whose callees write `row`."""
        channel = self._finder.get_input_channel(name)
        if not channel.is_topic or not all(isinstance(p, Constant | InputField) for p in row[2]):
            return
        peers = _group_by_written_row(self._relations, channel.name).get(row, ())
        yield from (peer for peer in peers if peer != name)

    def _iter_shared_identifiers(self, name: str, mark: Insert) -> Iterator[Hazard]:
        """One attempt of a sender leads, on two channels, to inputs with the same inbox row."""
        profile = self._finder.get_profile(name)
        channel = profile.footprints[name].input_channel
        others = [
            (peer, step)
            for peer in sorted({writer for writer, _ in profile.table_writers[mark.table]})
            if profile.footprints[peer].input_channel != channel
            if profile.service.operations[peer].poll is None
            for step in profile.footprints[peer].steps
            if isinstance(step, Insert) and step.table == mark.table
            if not _have_other_literals(mark.key, step.key)
            if not _have_other_literals(mark.values.values(), map(step.values.get, mark.values))
            if not is_barrier(profile.footprints[peer].steps, step)
        ]
        if not others or is_barrier(profile.footprints[name].steps, mark):
            return
        flow, start = self._get_flow(name), self._create_start(name, mark)
        work = _list_work(self._relations, name)
        guarded = [step for step in work if is_guarded_by(flow, step, mark.table)]
        for peer, step in others:
            unshared = self._select_unshared(guarded, peer)
            if unshared and self._senders.has_shared_sender(start, self._create_start(peer, step)):
                yield from (_create_shared_hazard(name, peer, mark.table, s) for s in unshared)
                # A further peer could only repeat the hazards of these.
                guarded = [each for each in guarded if each not in unshared]

    def _create_start(self, name: str, mark: Insert) -> Route:
        return Route(name, mark.index, self._finder.create_terms(name, mark.key))


def _have_other_literals(first: Iterable[Expression], second: Iterable[Expression | None]) -> bool:
    pairs = zip(first, second, strict=True)
    return any(isinstance(a, Constant) and isinstance(b, Constant) and a != b for a, b in pairs)


def is_barrier(steps: Iterable[Step], mark: Write) -> bool:
    """Tell whether `steps` have a mark of their own besides `mark`, which stops another operation.

    A compensation does that, in case it overtakes the request that it undoes.
    """
    inserts = (step for step in steps if isinstance(step, Insert) and step.table == mark.table)
    return any(_have_other_literals(step.key, mark.key) for step in inserts)


def list_skipped_work(
    relations: Relations, name: str, call: Call, statuses: Collection[str]
) -> list[_Work]:
    """Return the work of `name` that none of `statuses` of `call` reaches, if it then returns.

    A request that is rejected, and an input that is abandoned, owe no work.
    """
    profile = relations.profiles[get_service_name(name)]
    flow, outcome = profile.get_data_flow(name), BindingMember(call.binding or "", "outcome")
    reached = set[int]().union(
        *(collect_decided_steps(flow, {outcome: status}, call) for status in statuses)
    )
    can_reject = profile.footprints[name].is_request
    if END_INDEX not in reached and not any(
        isinstance(step, Return) and not (step.abandoned or (step.rejected and can_reject))
        for step in map(flow.steps.__getitem__, reached)
    ):
        return []
    skipped = collect_reached_steps(flow, {}, call) - reached
    work = _list_work(relations, name)
    # Other work on those paths is the operation's way to handle these statuses.
    return (
        []
        if any(s.index in reached and flow.depends_on(s, call) for s in work)
        else [s for s in work if s.index in skipped]
    )


def _list_work(relations: Relations, name: str) -> list[_Work]:
    steps = relations.profiles[get_service_name(name)].footprints[name].steps
    return [s for s in steps if isinstance(s, _Work) and can_do_work(s, relations.externals)]


def _describe_work(step: _Work) -> object:
    """Return what two steps of two operations have in common if they do the same work."""
    values = (getattr(step, name, None) for name in ("values", "assignments"))
    return get_qualified_target(step), *values


def is_guarded_by(flow: DataFlow, work: Step, target: str) -> bool:
    """Tell whether what the table or external `target` holds can make an attempt skip `work`."""
    return target in _collect_guarding_targets(flow, work)


@memoize_by_step
def _collect_guarding_targets(flow: DataFlow, work: Step) -> set[str | None]:
    return {
        getattr(step, member, None)
        for step in flow.steps
        if (step is work and (isinstance(step, Insert) or getattr(step, "where", None)))
        or flow.depends_on(work, step)
        or (isinstance(step, Insert) and step.on_conflict == "fail")
        for member in ("table", "target")
    }


def bind_marked_row(flow: DataFlow, tests: list[Step], mark: Step) -> dict[Expression, Scalar]:
    """Return what `tests`, the statements of `flow` on one row, bind once `mark` is in it."""
    values = getattr(mark, "values", None) or getattr(mark, "assignments", None) or {}
    literals = {name: each.value for name, each in values.items() if isinstance(each, Constant)}
    row: dict[Expression, Scalar] = {RowColumn(name): each for name, each in literals.items()}
    known: dict[Expression, Scalar] = {}
    for step in tests:
        if isinstance(step, Read) and step.binding:
            known[Exists(step.binding)] = True
            known.update((BindingMember(step.binding, n), each) for n, each in literals.items())
        elif isinstance(step, Insert | Update) and step.binding:
            misses = step.where is not None and decide_condition(flow, step.where, row) is False
            if misses or (isinstance(step, Insert) and step.on_conflict == "ignore"):
                known[Binding(step.binding)] = False
    return known


def _create_shared_hazard(name: str, peer: str, table: str, work: _Work) -> Hazard:
    target = get_qualified_target(work)[1]
    reason = (
        f"{peer} writes the same row of {table} for the same event, so this operation can take its "
        f"input for a duplicate and skip its work on {target}. Add a literal that names the "
        "operation to that key."
    )
    return Hazard(name, "owns_marks", target, reason)


@derive_relation()
def _list_written_rows(relations: Relations, name: str) -> Mapping[None, set[_Row]]:
    finder = RouteFinder(relations.profiles, relations.sending_services)
    writes = (e for e in finder.iter_called_steps(name) if isinstance(e.step, Insert | Update))
    return {None: set(map(_RemoteMarks(relations)._get_row, writes))}


@derive_relation(level=1)
def _group_by_written_row(relations: Relations, topic: str) -> Mapping[_Row, list[str]]:
    groups: dict[_Row, list[str]] = {}
    for name in list_subscribers(relations, topic):
        for row in _list_written_rows(relations, name)[None]:
            groups.setdefault(row, []).append(name)
    return groups
