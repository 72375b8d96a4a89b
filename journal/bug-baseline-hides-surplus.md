# Baseline hides surplus

- Found by an independent test of the checker, by a model.
- Symptom: A redelivery charged a prepaid order, and idempotency was proven.
- Cause: The baseline ran the setup input later, or chose another result.
- Fix: The variant with fixed results covers idempotency. A surplus from later rows stands if its scenario has only inputs of the checked operation. Letting every such surplus stand was tried, and made `shop.cancel` of `setup_row_of_peer_fix` unknown. So a surplus that needs a setup input and also a peer may still be excused.
- Cost: The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/baseline_hides_surplus`.
