# A full-width or invisible character turns a reference into a literal

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `key: [input.order_id, fresh（）]`, typed with a CJK input method, was a stable key, so a double charge was proven. So were `input．order_id`, and `uuid` with U+200B.
- **Cause:** Nearly every character outside ASCII is part of a word, and a bare word is a literal.
- **Fix:** A bare word is an error if its normalized form differs, and is ASCII or a reference. Normalizing silently was rejected: it would change the literals of released models. Text such as `支払（済）` stays a literal. Phrases had the same gap, and `new uuid` in a key passed too. A second test found `fresh（ ）`, variation selectors and `fresh_uuid`.
- **Test:** the cases with such characters in `tests/model/test_validation.py`.
