# One server's invalid certificate fails half of all submissions

- **Found by.** An independent test of TLS under faults.
- **Symptom.** With two configured servers, of which one had an expired certificate, 6 of 12 `submit` commands exited with 4 at once.
- **Cause.** The client failed over from an announced server with such a certificate, but not from a configured one.
- **Fix.** It tries the others, and fails at once only when it has rejected every configured server.
- **Cost.** If one server is rejected and the other is down, the error comes after the time for retries.
- **Test.** `test_client_passes_over_a_server_with_an_invalid_certificate` in `tests/service/test_tls.py`
