# A conditional insert of literals was taken for a default

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A transaction inserted an order as `new`, and then as `paid` if it was prepaid, with `on_conflict: ignore`. The order stayed `new`, and recoverability was proven.
- **Cause.** The pattern for two inserts of one row exempted literals under a further condition, because generated wide handlers have such inserts.
- **Fix.** The exemption is gone. Such an insert can never store anything, also in the generated handlers.
- **Cost.** In two companies at scale 1, the exemption alone kept the pattern from two operations. The verdict is unknown, not disproven.
- **Test.** `conditional_in_transaction_bug.yaml` in `tests/bugs/lost_work/insert_conflicts_with_own_insert`.
