# An unreachable copy of an update failed the gate

**Found by** a profile of topic edits on the generated tangled company. A new field of a topic was reported as three weakenings of a publisher: "`update` now creates rows".

**Cause.** The handler had the same update in a branch that no input takes. Such a step of the base is not paired, so its twin in the edit counted as a further copy of a reachable update.
The copies together must still need their row. A condition that never holds has no guard, so it seemed to need none. Any edit of that handler failed.

**Fix.** A step that never takes effect says nothing about the presence of its row.

**Test.** `tests/rollout/test_work.py::test_unreachable_copy_of_an_update_creates_no_row`.

**Cost.** None.
