# Bug: a derived key of a table hid a shared provider key

- **Found by** an independent test of the gate, which added one read with a `derive` key to faulty models.
- **How it showed.** A request and a poller of another service send `psp` one key if an invoice has the identifier of an order, which loses a charge. That is unknown. With the further read, every obligation was proven.
- **Cause.** The read widens the table's key, and with it the poller's provider key. The other uses of that position were widened only if a topic, a request or a result carried the value. An initial row is such a source too, so the keys differed in length.
- **Fix.** A column of a table that does not start empty counts as a carrier.
- **Open.** Two lints do not follow the parts of a widened key, although the keys now agree: `owns_keys` for a polled row, and the race behind a mapping row. Both are strict expected failures.
- **Test.** `tests/constructs/test_shared_derived_keys.py`.
