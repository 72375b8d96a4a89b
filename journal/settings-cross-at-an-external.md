# Two settings cross at an external

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** A freeze and an unfreeze reached the card network in the opposite order of their commits. It was proven free of races.
- **Cause.** The search compares a copy with its source only at an `overwrite` external.
- **Fix.** `plan/hazards/crossed_settings.py` gives unknown unless the call has a version, or a lock or a member covers both steps.
- **Cost.** A notification of a changed value has the same steps. It needs a version or an `accept`.
- **Test.** `tests/bugs/races/copies_diverge/enable_and_disable_calls_cross_bug.yaml` and `freeze_and_unfreeze_cross_bug.yaml`.
