# Work beside an ignored miss

- **Found by.** Two independent tests of the verdicts, by models.
- **Symptom.** The loser of the last item, or of a seat, missed its conditional update, and was shipped or billed anyway. It was proven.
- **Cause.** The attempt reads nothing, so it is never stale, and its baseline does the same.
- **Fix.** `plan/hazards/ignored_misses.py` gives unknown.
- **Across a message.** A debit whose credit misses a closed account is found by `deferred_writes.py`.
- **Options.** Any work beside any untested update made six correct models unknown, among them two real handlers whose update is optional. The update must now run whenever the work does, and no statement on its row may be tested.
- **Undone in part.** An update of only literals counted at first. That made three ordinary correct designs of an independent test unknown, such as a dirty flag, so `ignored_flag_bug` is proven again. `saturating_counter_fix` stays unknown, as it has the steps of the oversell.
- **Left.** A charge for each request, followed by an untested `new` to `paid`, stays proven. `probe_configuration_fix` has the same steps, and is labelled correct. Two requests also charge twice one after the other, without a fault; the `key` of `idempotency` states that they must not. The same holds for two equal calls with one key in one handler.
- **Test.** `tests/bugs/races/work_beside_ignored_miss`.
- **Cost.** `billing.charge/race_freedom` of `negative_amounts_fixed`, which has no expectation, became unknown, as `saturating_counter_fix` did.
