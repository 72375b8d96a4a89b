# A copy with a YAML anchor stays in the head

- **Found by.** An independent test of the gate and the policies.
- **Symptom.** A subscriber reused the fields of its copy of a topic through an alias. The owner could then neither strengthen a fact nor change the topic.
- **Cause.** The head erases the text of a copy. That broke the alias, so the copy was kept silently. A copy that was itself an alias was skipped.
- **Fix.** `erasure.py` writes the content of an erased anchor in place of each alias, on one line. The model's hash must still be unchanged.
  A record of each declaration's owner would need no erasure, but `pull` would then give files that `check` reads differently from the service.
- **Cost.** Columns after such an alias shift in the head's file. Lines do not.
- **Test.** `test_copy_with_an_anchor_or_an_alias_is_removed` in `tests/service/test_copies.py`
