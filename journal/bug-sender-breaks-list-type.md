# Sender breaks list type

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A receiver was proven although a sender sent a value outside its list type.
- **Cause:** `keeps_type` covered only ranges and sequences.
- **Fix:** It covers list types, and `ValueSet.literals` also holds integers.
- **Cost:** An untested `string` that is sent into a list type gives unknown.
- **Test:** `tests/bugs/dependencies/sender_breaks_list_type`.
