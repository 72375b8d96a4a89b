# A free choice, an open value or a limit excused a loss

- **Found by** independent tests of the verdicts and of mutants, by models.
- **Symptom and cause.** Each of these was proven:

| Design | Cause | Fix |
|---|---|---|
| A redelivery charges, and the table has `retention` | The baseline let the row expire first | The variant without `retention` also runs for idempotency |
| An early cancellation, behind an age limit that abandons | Any `abandoned` return handled every early input | It must follow a test of a table that the other input writes, and a variant has `expired()` false |
| A refund overtakes its capture, and `initial` names no value | Only a named literal was unset | An open value is unset too |
| A message that always fails, behind a test that its order exists | Each test of a row could go either way | `lints/losses/poison_inputs.py` fixes the rows that never change |
| A timeout bypasses a check, beside six flags | The 65th valuation was dropped | Only the flags of the checked work count, and too many give unknown |
| A counter that is copied into a row with a limit of 33 | Four setup inputs refuted the later row | The estimate counts the increments that reach the value |
| A tombstone between two requests expires | The lint needed a subscriber | It does not |

- **Cost.** A correct design that reads a current price has the steps of one that reads an unset total. Both get the question, and `bookkeeping` on the read answers it.
- **Tests.** `tests/bugs/lost_work/unrelated_step_hides_fault`, `tests/bugs/scenarios/copied_counter_is_refuted`, `tests/bugs/lost_work/tombstone_of_request_expires`.
