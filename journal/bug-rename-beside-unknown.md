# Bug: a plain rename failed the gate beside an unknown

- **Found by** independent tests of the gate, by models.
- **How it showed.** These exited 3: the rename of an external in a check that is unknown without a finding; that of a column in a poller's `abandoned`; a new
  inbox whose key is the identity through a `let`; an unchanged model against its report of 34d13c1, if its inbox has no unique key.
- **Causes.** The digests of a check and of that mark contained names. The test for an inbox did not follow bindings, and had changed since 34d13c1.
- **Fix.** `plan/named_digests.py` numbers the operations, tables, topics and externals of a slice, and lists their names beside the digest. The gate applies
  its renames to that list. A mark lists its columns in the same way. Marks are not compared with a base of an earlier release, against which any edit of an
  operation is a weakening anyway.
- **Options.** A digest without the list of names would pass a call that moves to another existing external with an equal declaration.
- **Measured.** One name at a time was replaced in the text of test models that are not proven. Of 2,619 such edits, 174 failed the gate: 158 of fields or columns, and 16 of
  other names. The replacement also hits a literal or a binding with that spelling, so not each is a pure rename.
- **Left open then,** and fixed in bug-field-rename-fails-gate.md. All failed closed.
  - A field or a column in such a check. Its name would have to be numbered within its declaration, in every expression, key and fact. One numbering for all
    fields fails when a field is renamed and a column of that name is not.
  - A member of a callee's result, which no declaration lists.
  - A finding that needs two targets is blamed on the first by name. Another order would move findings away from existing `accept` entries.
- **Tests.** tests/bugs/gate/pure_rename_fails_gate, and `inbox_without_unique_key` in tests/report/released_reports.
