# List key by position

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A list with another `key` passed `keeps_type`.
- **Cause:** Keys were compared by position.
- **Fix:** They are compared by member name.
- **Cost:** None measured.
- **Test:** `tests/bugs/dependencies/list_key_by_position`.
