# A second pause or booking passed for a duplicate of the first

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** After pause and resume, a second pause was replayed by the provider, whose key was the subscription and the action. Every obligation was proven.
- **Cause.** It takes three inputs, and the proof assumed that inputs which share a key need one effect.
- **Fix.** `repeated_transitions.py` reports a transition that another one can reverse, with opposite work on one target, if that work is deduplicated by only the entity and literals.
- **Option not taken.** Reporting each status that can return would take the proof of a requeued job, whose key is meant to repeat.
- **Test.** `tests/bugs/lost_work/repeated_transition_reuses_key`. The earlier code proves both faulty models.
