# `uuid4` in a key is a constant

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** A charge with `key: [input.order_id, uuid4]` was proven idempotent, although its author meant a new key for each attempt.
- **Cause:** A bare word is a literal, and only four exact words were refused as generated values.
- **Fix:** A pattern covers the usual names of generated values, between any qualifiers. A first one had only prefixes, and a second test got `uuid_generate_v4` and `new_id` past it. No list of words is complete.
- **Left:** `nil` and `none` in a comparison stay literals. `none` is a common member of list types, and a string field can equal either word, so the steps behind the test are searched.
- **Test:** `tests/model/test_validation.py`, the cases with `ambiguous-word`.
