# Bug: the gate passed a publish that moved ahead of its work

- **Found by** reading the 39 of 1,000 mutants that passed the gate. In one, `paid` was published before the charge. In another, `stored` came before the insert, and its subscriber deletes the original.
- **Cause.** Every retry still does both steps, so each requirement and flow stayed proven. The comparison of steps took any change of order for harmless.
- **Fix.** A publish that now precedes a write or a call is a weakening, unless both commit in one transaction, or the edit repairs a finding on either.
- **Cost.** Of the 284 labelled pairs with a publish, the rule matches four edits that introduce the bug, and two that fix it.
- **Left.** Two calls or writes can still swap, as a shipment and a charge whose outcome nothing tests. Such a model does not say that one depends on the other.
- **Test.** `publish before a call` and `publish before a write` in tests/rollout/test_work.py.
