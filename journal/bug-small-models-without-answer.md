# A model of 30 lines with a poller got no answer

- **Found by** an independent test of the checker, by a model.
- **Showed as** no verdict for `race_freedom` in two minutes, although the race needs no retry.
- **Cause.** The kernel searches each input of a poller with its own retries, and an earlier list of inputs without a violation did not end.
- **Fix.** [The limit on states](bug-continuation-blocks-every-run.md). A search for a race that reaches it is followed by one without retries
  and redeliveries, whose violation is one of the full bounds too. Recoverability is left out, since the bounds decide when an input is dropped.
- **Tests.** `test_race_without_retries_is_found_after_the_limit` in `tests/checker/test_state_limit.py`.
