# Bug: a check that did not finish hid its dependencies, and an accepted finding

- **Found by** an independent test of the service.
- **How it showed.** A caller's search took over 10 s, so an edit of its callee skipped it. The callee no longer replayed its result, an order was never shipped, and the gate exited 0. If the base's own check had ended early, a second charge behind an `accept` exited 0 too.
  An edited step that relied on an unfinished dependency was a weakening, which a reviewer could allow.
- **Cause.** Three kinds of premise follow only from a result: on replayed results, on invariants and on receivers of repeats. A check without a result had none of them, so its obligation equalled the base's. Accepted findings were skipped before the base's state was examined.
- **Fix.** A check that ended early gets every premise that a result could add. A new blocker then makes the comparison incomplete, and the service [waits for that check](unfinished-base.md). The other two cases are incomplete too.
- **Cost.** Such an obligation lists more dependencies, and their checks run.
- **Tests.** tests/report/test_skipped_checks.py, test_accepted_findings.py and test_faults_of_senders.py; tests/service/test_unfinished_base.py.
