# Decisions, statuses and calls that cross

- **Found by.** An independent test of the verdicts, by a model. The documents excluded the last two.

| Proven design | Cause | Fix | Test in `tests/bugs` |
|---|---|---|---|
| An order is cancelled in one service and shipped in another | No slice holds both rows, and each write alone is conditional. | `crossed_decisions.py` | `races/crossed_decisions` |
| The first of two exports clears their busy flag | `bookkeeping` hid both writes. | `shared_flags.py` | `races/shared_flags` |
| A void overtakes its booking at the carrier | Early inputs were judged only on tables. | `early_calls.py` | `scenarios/early_call_of_provider` |

- **Wrong guess.** The first advice for the last was only to `fail`, which is disproven, since a provider stores a failed outcome under its key. The outcome must be transient.
- **Limit.** An external has no state in the model. So the last hazard rests on the name of the outcome and on a second caller in the same service, and cannot tell which of two calls creates the subject. With an outcome such as `refused`, the steps equal those of two independent notices, and `tests/bugs/lost_work/early_call_at_provider` stays an expected failure.
- **Cost.** No operation of the generated company of seed 4217 gets one of these hazards.
- **Out of scope.** A refund that reads today's price, and not the charged one (`price_asked_by_two_services`). It goes wrong in a serial run without faults, and a sale at today's price has the same steps.
