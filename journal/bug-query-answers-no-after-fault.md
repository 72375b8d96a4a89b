# Query answers no after fault

- Found by an independent test of the checker, by a model.
- Symptom: A callee turned its own timeout, error, busy lock or lag into a negative status, and its caller acknowledged the message without its work.
- Cause: The caller's baseline has each status of a callee, and a callee without work has no obligation.
- Fix: A hazard collects the statuses that can follow each fault of a callee, transitively. It fails if the caller skips work on all of them and returns. Flagging a single such status would reject a query that falls back from its cache to its table.
- Cost: The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/query_answers_no_after_fault`.
