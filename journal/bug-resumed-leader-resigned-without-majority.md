# A resumed leader restarted itself while only one standby lived

- **Found by.** An independent test of the replicated store.
- **Symptom.** A leader paused for 8 s and was deposed. It resumed as one standby lost power. In about half of the attempts it restarted as unfit, and then waited for the dead node: two intact nodes, and no commit.
- **Cause.** One standby can report that both suspect the leader, since a leader with a broken link hears only one. That report is as old as the standby's last pass, so it outlived the other standby.
- **Fix.** `resignation.UnfitnessDetector` accepts a report for both only after it has persisted for 8 s. Two direct reports count at once.
- **Cost.** An unfit leader that reaches only one standby is replaced 8 s later.
- **What remains.** A standby that dies just after the leader has decided to restart leaves one node. No protocol can exclude that, and no commit is lost.
- **Test.** `tests/store/test_partial_faults.py`
