# An operation that reaches a provider through a callee drops out of `serialization`

- **Found by.** An independent test of variants of the known kinds, by a model.
- **Symptom.** An operation with a wrong lock, or none, called an adapter of the provider. Its call could land between two calls of the checked
  operation, whose `serialization` was proven.
- **Cause.** The default of `with` compared only the direct targets of the operations.
- **Fix.** The targets include all to which a callee can send work. The context has them only if the service requires `serialization`.
- **Test.** `tests/bugs/races/serialization_through_adapter`
