# An integer and a string never met in a key

- **Found by** an independent test of the core, by a model.
- **Symptom.** One service declared `order_id` as an `int` and another as a string, and their two charges were proven to satisfy `once_per`. The same hid a
  refund of a shipped order whose id was `fresh()`, and a collision of the provider keys 42 and "42" within one service.
- **Cause.** No engine lets values of two types be equal. The loader gives a table's key one type, but not the key of a count or of a call, and it lets
  the result of a call stand for an `int`.
- **Fix.** `analysis/key_types.py` follows each part of a key to its sources, through bindings, columns, messages and replies. If two keys can be equal
  in every part, and some part needs two types for that, the check is unknown and names both steps. A composed check also compares the keys of rows and
  the operands of `==`. The literals 1 and "1" count as one in the rule `one-key`, in the choice of peers and between services. A disproof stays one.

| Option | Result |
|---|---|
| An error `type-mismatch` in the linker | Rejected: a stored main with such keys would no longer load |
| Compare the declared types at each position of the counts' key | Built first, and replaced. It missed provider keys, replies of callees, literals and a result sent as an `int`. It also refused `[order, input.id]` beside `[batch, input.number]` |
| Retype each `int` that only identifies as a string, and search | Not built. It would disprove where the fix gives unknown, but an identifier with a range or an order has no such form |
| Compare whole keys by the sources of their parts | **Chosen** |

- **Left.** Between services, a literal of a provider key is compared in both spellings only at the step that sends it, not once a sender upstream has passed it on.
- **Test.** `tests/bugs/scenarios/int_and_string_keys`, and `tests/intent/flows/regressions/integer_and_text_*`.
