# An idle session kept a server on a former primary

- **Found by.** `test_server_does_not_return_to_a_former_primary`, once in a loaded CI. An earlier timeout of that test had been taken for slowness.
- **Symptom.** After the new primary had restarted, one server refused the former primary for two minutes, and never tried the other host. Nothing was lost.
- **Cause.** To abandon a host, a server interrupts all its sessions, and each marks its own host as stalled. An idle session still held its socket to the new primary. If it came last, it moved the right host to the end of the order, every time.
- **Fix.** An idle session marks its host only if that is the host of the latest connection.
- **Test.** `tests/service/test_abandoned_hosts.py`
