# Two assumptions excluded late calls that the model's own timeouts cause

- **Found by** a review of the design, by a model.
- **Symptom.** A saga voids a charge that has timed out, and the charge arrives after the void. A caller's lock ends at a timeout, and its callee then writes under the next holder. Both were proven, beside `late-call-undone` and `no-late-request`. The cookbook's saga and the generator's were of the first kind; the generator even declared `late_calls: possible` for that provider.
- **Cause.** A search takes a late call for undone by its compensation, and applies no request of a callee late. An [earlier repair](bug-model-breaks-assumption.md) left both, because "the language has no declaration". That was half wrong: externals had `late_calls`.
- **Fix.** The lint `late-compensation` asks for that fact if a compensation can follow a timeout or a transient outcome. A callee is exempt if a trace shows that the compensation's row stops it, or if the compensation fails until the callee's row exists. A lock or a member excludes a race only with the fact of each callee that writes (`lints/exclusions.py`).
- **New declaration.** `late_calls` is now a fact of a request too. Without it, a design with deadlines in its callees could not be proven. It enters no slice.
- **Wrong guess.** The first test of a tombstone started from the caller's trace, which already had the callee's row. It passed one correct model by accident, and failed another.
- **Cost.** Four of 1,013 wholly proven test models need the fact, as do three other correct ones, and 7 of 8,080 proofs of the company with flows.
- **Tests.** `tests/bugs/lost_work/late_call_after_compensation`, `tests/bugs/races/late_request_after_lock`.
