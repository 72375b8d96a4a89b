"""The premises on senders that a check without a proof may have needed.

Such a check consumes no fact. A sender that starts to contradict one would change no verdict and
no blocker, so the gate would pass that edit.
"""

from retrycheck.premises.checks import Outcome
from retrycheck.premises.premises import Premise, collect_routing_premises, iter_timing_premises


def collect_hidden_premises(outcome: Outcome) -> frozenset[Premise]:
    """Return none for a proof. A complete check hides only the `retention` of other targets."""
    result, check = outcome.cached_result, outcome.check
    if result.verdict == "proven":
        return frozenset()
    slice_, is_complete = check.task.slice, result.findings and not result.incomplete_cause
    expiring = {name for name, table in slice_.tables.items() if table.retention}
    expiring.update(name for name, external in slice_.externals.items() if external.retention)
    has_retention = bool(expiring - {finding.key.target for finding in result.findings})
    facts = [
        fact
        for fact in slice_.facts
        if (has_retention if fact.path[2] == "retry_window" else not is_complete)
    ]
    return frozenset(iter_timing_premises(check.source, facts)).union(
        collect_routing_premises(check.source, facts)
    )
