# A verdict at the limit on states depended on timing

- **Found by** a repetition of the main job with four handlers that reach the limit, by a model.
- **Symptom.** On one cluster of four workers, `credit_quote/recoverability` was a cached unknown by `limit` in one run, and disproven in another,
  with the same check digest. In one process it was unknown.
- **Cause.** Its second list of inputs exceeds 30,000,000 states, which ends the search and discards the later lists. Its fourth has a violation
  after about 3,600,000. The scheduler let a violation wait only 10 s for earlier tasks, so the verdict depended on whether the second list reached its
  limit in that time.
- **Fix.** In a search with a limit on states, a violation waits for the earlier tasks, which end by themselves. That alone would hide
  every violation of a later list, so a search of the first 1,000,000 states of each list follows the limit.
- **Cost.** That search took 1.2 to 1.5 CPU-seconds on this model, after 10 for the one that reached the limit. A counterexample can come later.
  A deeper one behind a list at the limit, as this one, now always gives unknown.
- **Option.** Searching every list up to the full limit disproves this model, in 22 CPU-seconds. Its time grows with the number of peers, and
  `submit_credit/idempotency` already takes 80 s of a deadline of 100 s on a busy machine. An unknown by `deadline` is not cached, so it was rejected.
- **Left.** A leaf that outgrows a worker's memory is partitioned, which ignores the limit, so the 10 s still apply there.
- **Tests.** `test_result_of_a_search_with_a_state_limit_does_not_depend_on_its_duration` in `tests/cluster/test_scheduler.py`, and
  `test_violation_in_a_later_list_is_found_after_the_limit` in `tests/checker/test_state_limit.py`.
