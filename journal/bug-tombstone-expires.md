# A tombstone expired before the input that it had to stop

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A tombstone with `retention: 1h` guarded a message that is retried for four days, and the cancellation was proven.
- **Cause.** The insert counts as handling the early input, and the two orders that are compared have no expiry.
- **Fix.** The dependency `keeps_tombstone` (`plan/hazards/tombstones.py`) consumes the peer's `retry_window`, or `early_inputs: excluded`.
- **Limit.** No fact bounds the time before the first attempt of the overtaken message, so the proof takes its window for all of its delay.
- **Test.** `tests/bugs/lost_work/tombstone_expires`.
