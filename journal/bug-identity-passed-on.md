# Identity passed on

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** Two routes that passed one identifier to a receiver, and a subscriber that republished under the identity of its input, kept identity.
- **Cause:** An identifier got a new source in each topic and request, whatever its senders put there.
- **Fix:** `plan/route_collisions.py` follows the identity and the other fields back through the senders, and compares two routes where they part. Adding the senders' origins to each field was the other option. It loses which literal and which condition belong to which route, so it would block a router and two routes that deliver one equal message.
- **Cost:** The generated company (seed 1, scale 1) had such collisions on 22 channels, which made 268 obligations unknown, and 513 of 8,853 (5.8%) in all. Its generator excluded only those of one hop, and now excludes all (`benchmarks/company/forwarding.py`), which changes every company but the legacy one. That showed a direct publish before the commit to two subscribers of the same rows, whose search ends at the limit on states; a seeded bug had exempted it from `test_company.py`. That limit is not fixed: the generator no longer adds such a publish, and `tests/bugs/no_answer/continuation_blocks_every_run/credit_quote.yaml` keeps it as an expected failure. Two subscribers of one topic also no longer insert one hold with `on_conflict: ignore`. `forwarding_of_own_changes` had one, and now has `origin` in its identity. The first version missed an identifier that another operation reads back from a column, so routes also lead from a `read` to the writes.
- **Test:** `tests/bugs/dependencies/request_id_passed_on`, `forwarded_identity_collides`, `tests/plan/test_routes.py`.
