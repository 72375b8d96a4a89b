# A sweeper that starts after a retention was proven

- **Found by** an independent test of the checker, by a model.
- **Symptom.** A request and its sweeper send one provider key, which is kept for 24 h. Both have a `retry_window` of 1 h, and the sweeper starts after two days.
  Idempotency and `once_per` were proven.
- **Cause.** `retry_window` begins at the first attempt, and the wait before it counted as zero.
- **First attempt.** The documents redefined the window of a continuation to include that wait, and proofs listed the assumption `continuation-window`. No verdict
  changed. One fact then had two meanings, and the faulty models still had their proof.
- **Fix.** The new fact `start_delay` bounds the wait of a subscriber or a poller. If it is absent, the wait is unlimited in the may semantics, and the report names it.
  Without a fact, the only sound answer was unknown for every sweeper beside a retention, also a correct one.
- **Cost.** A design in which a later operation relies on an expiring key or row of an earlier one needs this fact. Copies of one message need none, since the
  receiver's window includes them. The lint on resends adds the delay of pollers only.
- **Test.** `tests/bugs/runtime/sweeper_starts_after_retention`.
