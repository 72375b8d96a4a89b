# A body of millions of strings silenced a server

- **Found by** an independent stress test, by a model.
- **Symptom.** During a request of 84 MiB with 6,000,000 file names, `/healthz` gave no answer for 4.4 s. That is as long as the other servers wait for a heartbeat.
- **Cause.** The JSON decoder runs in a thread, but holds the GIL, and it tests the length of a mapping only after it has built it.
- **Fix.** The server counts the unescaped quotes first, and refuses over 500,000 strings. No valid request has that many. No body has an untyped member, so any other token ends the decoding at once.
- **Test.** `test_body_with_too_many_strings_is_refused_before_it_is_decoded` in `tests/service/test_api.py`.
