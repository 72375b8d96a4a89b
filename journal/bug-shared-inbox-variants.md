# Shared inbox variants

- Found by an independent test of the checker, by a model, and a model's own probes.
- Symptom: Two subscribers with one mark were proven if the inbox had a timestamp, the conflict was caught, the work had one label, the mark was a flag, or the topics differed. So were two pollers with one flag, a mark in a callee or a provider, an identifier that returns through another service, and an inbox or job key that is coarser than the identity.
- Cause: The baseline runs the peer first, so no work is a complete total. The first fix matched one shape of steps.
- Fix: The solver compares one attempt alone with one after a rival's attempt, by keys and values. Hazards cover callees and senders, and a pattern covers job keys.
  - Agreement of baseline executions would not find these: the real execution has the same order as the baseline's.
  - Reporting each skip after any write to a common row by a subscriber of the same message flagged about 87 operations of the generated company, some through a write that guards nothing. A mark now has to be tested, met by the second attempt, and able to guard the skipped step.
  - For inputs of two channels, `order_id` and `event_id` differ only by name. Flagging both would make the usual inbox of a service unknown, and flagging neither proves the bug. So a list of names decides, with `unique` as the explicit way.
  - False alarms that were tried and removed: a cache fill, a webhook that sets the same status, a second payment method, a handler that replays the same credit, a tombstone, a saga's barrier, and two fields that are equal by coincidence.
- Cost: The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/shared_inbox_variants`.
