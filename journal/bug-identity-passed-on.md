# Identity passed on

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** Two routes that passed one identifier to a receiver, and a subscriber that republished under the identity of its input, kept identity.
- **Cause:** An identifier got a new source in each topic and request, whatever its senders put there.
- **Fix:** `plan/route_collisions.py` follows the identity and the other fields back through the senders, and compares two routes where they part. Adding the senders' origins to each field was the other option. It loses which literal and which condition belong to which route, so it would block a router and two routes that deliver one equal message.
- **Cost:** The generated company (seed 1, scale 1) has such collisions on 22 channels. `forwarding_of_own_changes` had one, and now has `origin` in its identity. A value that passes through a column is followed only into a poller.
- **Test:** `tests/bugs/dependencies/request_id_passed_on`, `forwarded_identity_collides`, `tests/plan/test_routes.py`.
