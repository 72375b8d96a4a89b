# Early inputs that write the awaited row

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A shipment was lost and proven if the input takes back the flag or the counter that it awaits, or first updates a column that nobody reads.
- **Cause.** A column that the input writes enabled nothing, and any write of the table handled being early.
- **Fix.** Such a column enables a call or a publish. An update handles nothing if no peer names its columns.
- **Open.** Letting it enable a write too disproved `early_ordinary_guards`, whose spending of a credit has the steps of the refund before its capture, and made two other correct models unknown. Work that is done with another value is not compared, as every read of a peer's column would then be early: `early_input_with_other_values`. Both were fixed later: see `bug-early-input-unset-column.md`.
- **Test.** `tests/bugs/scenarios/early_input_variants`.
