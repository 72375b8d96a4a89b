# Sibling changes tested status

- Found by an independent test of the checker, by a model.
- Symptom: One subscriber set the status that another subscriber of the same message only read as its guard, and the lost shipment was proven.
- Cause: A rival had to write a row that the operation writes too.
- Fix: A literal assigned to a tested column makes a rival as well, if the operation then does no work at all. An operation that has other work for the new status is taken to handle it.
- Cost: The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/sibling_changes_tested_status`.
