# Shared inbox

- Found by an independent test of the checker, by a model.
- Symptom: Two subscribers with one inbox key were both proven recoverable.
- Cause: The peer could run first in the baseline, so no work was a complete total.
- Fix: A pattern finds a peer that gets or publishes the message, inserts the same row, and lacks the skipped work. At first only the checker applied it, and the test that the search confirms each rule's proof failed. Now the rules step aside too.
- Cost: No search. The pattern is syntactic, so it can miss a value that passes through other steps. The verdict is unknown, not disproven.
- Later replaced by a comparison of serial runs: see `bug-shared-inbox-variants.md`.
- Test: `tests/bugs/lost_work/shared_inbox`.
