# An accepted loss removed a policy that a log had

- **Found by.** An independent test of failovers, by a model.
- **Symptom.** An opt-out entered the head without an approval.
- **Cause.** A policy is part of its project's row, and `accept-loss` makes servers forget those rows, since their files may be lost.
- **Fix.** A server first sets each remembered policy again, unless the store has a later one.
- **Cost.** One further version of the project.
- **Test.** `tests/service/test_failovers.py`
