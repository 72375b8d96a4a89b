# The name `delivery_id` hid a shared inbox

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** The pickup and the completion of one delivery shared an inbox row, and were proven. With `shipment_id` they were unknown.
- **Cause.** `delivery_id` was among the names of message identifiers, which are taken to differ between topics.
- **Fix.** It no longer is. The other names remain a heuristic, which docs/proven.md now lists.
- **Cost.** Two webhooks that share an inbox by `delivery_id` have to declare it `unique`.
- **Test.** `tests/bugs/lost_work/delivery_id_hides_shared_inbox`.
