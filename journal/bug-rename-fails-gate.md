# Bug: pure renames failed the gate

- **Found by** an independent test of the changed gate, by a model.
- **How it showed.** A renamed subscriber was paired with its renamed callee. A renamed field made an unknown dependency "worse". A rename
  beside an unknown without a finding exited 3, and neither `--allow-weakened` nor `accept` let it pass.
- **Causes.** Ties between operations of one shape were broken by name. A target that is a field, or "CHANNEL FIELD", kept the old name. The digest of a check
  contains names.
- **Fix.** The kinds of the input and of the targets rank first, and the field is renamed. A changed check that is unknown for the same cause
  is a weakening, which a reviewer can allow. It still exits 3: no digest tells a rename from a swapped key, and such a check would show no new bug.
- **Tests.** tests/bugs/gate/pure_rename_fails_gate, and `test_reviewer_can_allow_a_changed_check_that_stays_unknown`.
