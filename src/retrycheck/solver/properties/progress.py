"""Whether the failures after faults have stopped move a counter toward its limit."""

from retrycheck.solver.executions import Executions
from retrycheck.solver.timelines import wrap_event
from retrycheck.symbolic.records import EXISTENCE, Moment
from retrycheck.symbolic.terms import FALSE, Term
from retrycheck.symbolic.values import Formulas, Key, Part, find_part


def has_progress(executions: Executions) -> Term:
    """Compare the final rows with those at the last `return` or, without one, the end of faults."""
    terms, problem, cases = executions.terms, executions.problem, []
    runs = [activity.run for activities in executions.recovering for activity in activities]
    for (table, column), limits in problem.checks.counter_limits.items():
        moments = (_find_last_reset(executions), wrap_event(executions.final))
        writes = (
            w
            for run in runs
            for transaction in run.transactions
            for w in transaction.writes.get(table, ())
        )
        for key in dict.fromkeys(write.key for write in writes):
            old, new = (_read_counter(executions, table, key, column, moment) for moment in moments)
            progress = _is_progress(terms, old, new, limits)
            if problem.environment.has_alternatives and table in problem.checks.recreated_tables:
                progress = terms.conjoin(progress, _has_row(executions, table, key, moments[0]))
            cases.append(progress)
    return terms.disjoin(*cases)


def _find_last_reset(executions: Executions) -> Moment:
    terms, is_before = executions.terms, executions.order.is_before
    runs = [activity.run for activities in executions.recovering for activity in activities]
    resets = [(run.is_returned, run.end) for run in runs]
    return tuple(
        (
            terms.conjoin(condition, *[-terms.conjoin(c, is_before(event, e)) for c, e in resets]),
            event,
        )
        for condition, event in (*wrap_event(executions.end_of_faults), *resets)
    )


def _has_row(executions: Executions, table: str, key: Key, moment: Moment) -> Term:
    terms, existence = (
        executions.terms,
        executions.database.read_cell(table, key, EXISTENCE, moment),
    )
    return terms.conjoin(-terms.has_null(key), terms.is_true(existence))


def _read_counter(
    executions: Executions, table: str, key: Key, column: str, moment: Moment
) -> Part:
    terms, read_cell = executions.terms, executions.database.read_cell
    exists = _has_row(executions, table, key, moment)
    part = find_part(read_cell(table, key, column, moment), "Int")
    part = part or Part("Int", FALSE, terms.create_literal_term(0))
    return part._replace(guard=terms.conjoin(exists, part.guard))


def _is_progress(terms: Formulas, old: Part, new: Part, limits: tuple[int, ...]) -> Term:
    rises = -terms.compare_at_most(new.term, old.term)
    falls = -terms.compare_at_most(old.term, new.term)
    approaches = terms.disjoin(
        terms.conjoin(rises, terms.is_in_range(old.term, None, max(limits))),
        terms.conjoin(falls, terms.is_in_range(old.term, min(limits), None)),
    )
    return terms.conjoin(new.guard, terms.disjoin(-old.guard, approaches))
