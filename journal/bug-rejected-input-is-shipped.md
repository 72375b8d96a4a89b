# Rejected input is shipped

- Found by an independent test of the checker, by a model.
- Symptom: A poller shipped a rejected order.
- Cause: A rejection denied only the work of the operation's own steps.
- Fix: A pattern finds a rejection that leaves a row for which a poller makes a call. Subscribers that continue the operation, and a poller's writes and publishes, are not covered.
- Cost: No search. The pattern is syntactic, so it can miss a value that passes through other steps. The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/rejected_input_is_shipped`.
