# A dead candidate stops the store (open)

- **Found by.** An independent test of the store, by a model. Release 34d13c1 has it too.
- **Symptom.** The leader was paused until a promotion was permitted. It resumed, and the candidate was killed. Every submission
  got 503 until the candidate returned. No run was lost.
- **Cause.** Both survivors keep their fences, since neither gets the new timeline. The old leader can also have resigned, and then joins only with both others.
- **Options, none built.** Deleting the fences would let a second node use the number of the new timeline in the same generation, which the
  comparison of disks and `pg_rewind` take for one history. A restarted old leader cannot vote, since its disk may be old.
- **Test.** `test_store_gets_a_leader_if_the_candidate_dies_after_it_has_closed_the_timeline` in `tests/store/test_partial_faults.py`, an expected failure
