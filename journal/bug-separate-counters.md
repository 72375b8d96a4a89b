# Two counters passed for one sequence, and other senders that do not count

- **Found by** an independent test of the core, by a model, and by variants of the first fix for senders that skip an increment.
- **Symptom.** `ordering` was proven for a version guard whose messages come from two services, each with a counter of its own, on two topics or on one. The type of
  a `sequence` was proven for a sender that resets its counter, increments under a `where` that can miss, increments another row, adds a field to it, reads it
  without a lock, or sends it from an operation that never increments it.
- **Cause.** Each sender was judged alone, and any increment on its path counted.
- **Fix.** The lint `separate-counters` follows the field to the counters of all senders, also through forwarders. Two counters are a hazard unless a literal in
  the receiver's key tells them apart. An increment counts only if it changes the row that is read, a miss is tested, and no other attempt can come between the
  two: by a row lock, a `lock`, snapshot isolation or a comparison in its `where`.
- **Rejected option.** Not ordering the sequences of two topics under `ordering` either. One service that sends one counter on two topics is a common correct design.
- **Left.** No test here looks for a counter whose row is deleted and inserted again, although the one such model that was tried is not proven. Nor for a counter of the model beside a sender outside it, which the assumption
  `increasing-sequence` covers.
- **Test.** `tests/bugs/dependencies/separate_counters`, and the models beside `skipped_increment_bug.yaml`.
