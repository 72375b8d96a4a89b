# A pickup that arrived after its delivery lost its fee

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A delivery sets its status whatever the row holds. The late pickup missed its guard, published no fee, and was proven.
- **Cause.** The baseline runs both orders. The delivery is not early, as it does all its work, and nothing asked what the overtaken input loses.
- **Fix.** `plan/hazards/skipped_stages.py`. It applies only if the peer has the same effects on both sides of the transition. A cancellation that refuses a shipped order, or undoes its shipment, has not, and may make work needless.
- **Cost.** No correct model of the tests or of the independent tests changed, and no operation of the company of seed 4217.
- **Test.** `tests/bugs/lost_work/later_stage_skips_work`.
