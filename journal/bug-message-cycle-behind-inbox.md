# A cycle of messages behind inboxes

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** Two subscribers republish each other's message for ever, and were proven.
- **Cause.** Any table statement before a publish counted as ending the cycle.
- **Fix.** A publish with a `fresh()` identity also counts if only an inbox on that field guards it. A cycle in which only some hops renew the identity is still not found.
- **Test.** `tests/bugs/dependencies/message_cycle_behind_inbox`.

## Only some hops renew the identity

- **Cause.** Each hop had to generate the field of its own inbox, under the same name.
- **Fix.** The graph now has a node for each topic and field that holds a new value (`plan/republished_fields.py`). A hop passes if its inboxes have that field in their keys. A cycle is endless unless all its hops only pass that value on.
- **Option.** Following sets of new fields from the start takes a generated value from outside the cycle to be new at each turn.
