# An operation with the wrong lock dropped out of `serialization`

- **Found by** an independent test of the verdicts, by a model.
- **Showed as** a proof for two operations that lock `vessel` and `ship`, and whose calls for one vessel interleave.
- **Cause.** `with` defaulted to the peers, and a peer must share a table, a lock name or a provider key.
- **Fix.** The default also has each operation of the service that has the key fields and sends to one of the same targets.
- **Cost.** Operations that are meant to be independent need `with`. In the generated company of seed 1, 11 obligations had exactly this
  shape, each with a lock of its own name, so the generator now always states `with`.
- **Tests.** `tests/bugs/races/wrong_lock_name_is_no_peer`.
