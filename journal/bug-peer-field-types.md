# Peer field types

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A proof used the field types of a peer whose sender broke them.
- **Cause:** Only monitored operations had premises on types.
- **Fix:** Every peer has them.
- **Cost:** A broken type also blocks the receiver's peers.
- **Test:** `tests/bugs/dependencies/peer_field_types`.
