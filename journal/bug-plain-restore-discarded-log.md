# A plain restore discarded a log

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** After two resets, a restore without `--discard-later-writes` made confirmed runs answer 404. A reset also revived the tokens that were revoked since its backup.
- **Cause.** `is_reset` was a flag that every later backup copied, and it made any other log obsolete.
- **Fix.** It is now the time of the reset, which discards only logs that were last used before it. A discarded log first repeats its revocations.
- **Cost.** A reset under a skewed clock, or while servers still use the old store, is refused until the log is moved away.
- **Test.** `tests/service/test_operator_procedures.py`
