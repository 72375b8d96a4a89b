"""The constraints of a history admit each real execution. Excluding one would be a false proof."""

import pytest

from retrycheck.rules.induction.history import History
from retrycheck.rules.induction.prove import create_setup
from tests.rules.cases import CHARGE, INCREMENT, build_case_slice, wrap_in_transaction

LOCKED_READ = "{read: totals, key: input.key, for_update: true, as: current}"


@pytest.mark.parametrize(
    ("step", "is_committed", "can_change"),
    [(CHARGE, False, True), (CHARGE, True, False), (INCREMENT, False, False)],
)
def test_row_lock_is_lost_only_before_call_that_no_commit_follows(step, is_committed, can_change):
    steps = wrap_in_transaction(f"{LOCKED_READ}, {{if: current.total > 0, then: [{step}]}}")
    setup = create_setup(build_case_slice({"idempotency": True}, steps, INCREMENT))
    attempt, history = setup.footprints.probes["shop.own"], History(setup)
    history.add_attempt(attempt)
    read = next(each for each in attempt.reads if each.cell.column == "total")
    (transaction,) = attempt.run.transactions
    is_unchanged = history.equate_times(read.cell, read.time, attempt.get_time(transaction.commit))
    has_committed = attempt.has_committed(transaction)
    assumptions = (
        attempt.has_passed(read.statement.event),
        read.statement.locks_row,
        has_committed if is_committed else -has_committed,
        -is_unchanged,
    )
    assert history.solver.is_satisfiable(*assumptions) is can_change
