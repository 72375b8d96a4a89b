# Damaged node never clones

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A standby with a damaged `pg_control` restarted for ever.
- **Cause.** Each exit of Patroni reset the stall timer. A zeroed `pg_authid` likewise had no limit
  on the inspection.
- **Fix.** The supervisor counts failed starts, and the inspection ends if replay stalls. The node
  then counts as damaged, and clones the leader. Waiting for the stall took over 120 s on an overloaded machine, so a
  refused connection whose error shows a damaged catalog now ends the inspection at once.
- **Cost.** A broken installation of Patroni can cause a needless clone.
- **Test.** `tests/store/test_damaged_disks.py`
