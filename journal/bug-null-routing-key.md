# Null keys shared a partition

- **Found by** an independent test of the checker, by a model.
- **Symptom.** Races between messages with a null Kafka key were proven absent.
- **Cause.** Two nulls counted as equal `routing` and `ordering` keys.
- **Fix.** `resolve_facts`, which every layer reads, ignores such a key in may, and the unknown names the field. The hazards of remote reads ignore it too. A comparison per input would be exact, but needs a change in the interpreter, the kernel and the solver; it was not tried.
- **Cost.** A handler that skips the messages with a null key cannot use its routing either.
- **Test.** `tests/bugs/runtime/null_routing_key`.
