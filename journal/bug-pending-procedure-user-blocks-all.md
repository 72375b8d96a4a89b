# One pending user of a shared procedure blocks every team

- **Found by.** An independent test of the gate and the policies.
- **Symptom.** While a component that uses another's procedure had a typo, each edited operation of every other component was a weakening.
- **Cause.** Pending files are scanned for names, and those of a procedure's steps are in another file, so such a component counted as having every name.
- **Fix.** The scan follows each `use` into the `procedures` sections of the head, transitively. A `use` that is no plain name selects them all.
  A pending *change* of a procedure still affects every edit.
- **Cost.** The first such scan on a server decompresses every file of the model. Later ones read only new files.
- **Test.** `test_typo_beside_a_shared_procedure_blocks_no_unrelated_edit` in `tests/service/test_foreign_members.py`
