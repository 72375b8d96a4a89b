# A stale answer made a subscriber skip its work

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A subscriber asks a query whether the order is paid, hears no from a replica, and never ships. Recoverability was proven.
- **Cause.** Every answer of a bookkeeping query is in the baseline, and no check related the answer to the write that caused the message.
- **Fix.** The hazard `reads_writes` follows the key of a `lagging` read back through the senders, and applies the reactions of `uncommitted_rows.py` to their writes.
- **Further shapes.** Work that sends or stores a column which the write has set counts too, unless a `fail` depends on the read.
- **Test.** `tests/bugs/dependencies/stale_query_loses_shipment`.
