# A cycle of messages behind inboxes

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** Two subscribers republish each other's message for ever, and were proven.
- **Cause.** Any table statement before a publish counted as ending the cycle.
- **Fix.** A publish with a `fresh()` identity also counts if only an inbox on that field guards it. A cycle in which only some hops renew the identity is still not found.
- **Test.** `tests/bugs/dependencies/message_cycle_behind_inbox`.
