# Failing checkpoints go unnoticed

- **Found by.** An independent test of cold starts, by a model, as a lead.
- **Symptom.** Without `pg_logical/snapshots`, each checkpoint of the leader failed, and it kept leading as an intact node.
- **Cause.** The verification reads only relations, and only PostgreSQL's log showed the error.
- **Fix.** An error of the checkpointer marks the node as damaged, unless it is about exhausted resources. It restarts, and
  clones the leader once a restartpoint fails in its inspection too.
- **Test.** `test_leader_whose_checkpoints_fail_is_replaced` in `tests/store/test_damaged_disks.py`
