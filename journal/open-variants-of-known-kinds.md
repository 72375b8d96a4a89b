# Five variants of known kinds that stay proven

An independent test, by a model, wrote 184 new faulty models for 86 known kinds, of which 28 were proven in their requirement. These five have
expected failures. For none was a fix built; the reasons are from reading the code and the correct patterns.

| Case | Why |
|---|---|
| `null_result_through_row` | `charge_id == null` is also the usual test for "not charged yet", so a stored result that can be `null` would disprove that pattern. |
| `null_tested_by_callee` | A callee's defensive test would make every caller's key unknown. The proof lists the assumption. |
| `own_insert_by_column` | The probe for inputs that always fail reads only the input, so it cannot equate a column with a field. |
| `early_input_alert` | Other work on a miss is the documented way to handle an early input, as with a tombstone. |
| `breaker_without_required` | Skipping the call is what a breaker is for. The run exits 1 through race freedom. |

`newest_row_third_input` needs a third input, and is unknown at `--bounds inputs=3`, so its proof holds within its stated bounds.
