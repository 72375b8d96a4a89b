# A callee's result is taken never to repeat if it is passed on, or has a generated value too

- **Found by.** An independent test of variants of the known kinds, by a model. The second form came up while fixing the first.
- **Symptom.** Two cards resolved to one account through a gateway, one credit was lost, and race freedom was proven. So it was if the reply
  also had a `fresh()` trace identifier that the caller stored.
- **Cause.** Only a literal, a field or a read made a value shared, and not the result of an inner call. The engines treat all values of a result
  alike, and one distinct value made all distinct.
- **Fix.** `is_shared_value` follows a value through the callees, and to a `read_only` external. The values that are keys, conditions or sent
  to an operation decide for the result. One that is only stored, or given to an external, does not.
- **Rejected option.** Sharing all values if one is shared would let two generated keys collide, and disprove correct designs.
- **Limit.** If a shared and a generated value are both keys, both count as distinct, on the listed assumption `distinct-results`.
- **Test.** `tests/bugs/scenarios/result_behind_gateway`
