# A workflow that updates a row which it read by an index was unknown

- **Found by** an independent test of workflows, by a model.
- **Cause.** The history turns the members of a read into plain names. The update by the row's primary key then counted as a use of a second unique key, which no lint covers.
- **Fix.** Before the activities are recorded, such a write gets the index and the key of the read, and tests the primary key in its `where`. The key of the read must be fields or literals.
- **Tests.** `workflow_indexed_row_*` in `tests/constructs/cases`, whose labels are model-labelled.
