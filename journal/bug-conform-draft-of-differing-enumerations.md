# `import` drafts a topic that does not load

- **Found by.** An independent test of `import`, as a lead.
- **Symptom.** Two of a channel's three messages had one field with different values, and the completed draft failed with `type-mismatch`.
- **Cause.** Only a field of all messages got the union of their types, although the messages of a topic give a field one type.
- **Fix.** The draft and the comparison both take the union over the messages that have the field.
- **Cost.** None.
- **Test.** `test_field_with_other_values_in_each_message_gives_a_draft_that_conforms`
