# The WAL relay stops both standbys without a fault

- **Found by.** An independent test of the store without faults, by a model. Its script was lost. This cause gives the same symptom, and
  showed when the relay began to wait before locks too.
- **Symptom.** A standby logs `invalid record length at 0/5000028` twice a second, and never streams again. Both get the same WAL, so no commit is confirmed.
- **Cause.** Before a check, the relay sends the WAL up to the record. If that record was the first of its segment, the standby got a page header
  without a record, which PostgreSQL never sends. It read the page, found no record, and stopped each new WAL receiver before it had connected.
- **Fix.** The earlier WAL ends before such a header.
- **What was ruled out.** A false refusal: none occurred in two runs of 150 s with upserts, vacuums and DDL.
- **Test.** `test_check_of_the_first_record_of_a_segment_does_not_stop_the_standby` in `tests/store/test_wal_relay.py`
