# A cancellation before the payment row

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** A cancelled order stayed charged, since the reply had not yet inserted the row on which the refund depends. Every obligation was proven.
- **Cause.** A late transition had to be a conditional write or a delete.
- **Fix.** `plan/hazards/unrecorded_work.py` gives unknown unless the reply tests a table of the cancellation.
- **Test.** `tests/bugs/races/cancel_before_payment_row`.
