# A send that does not disable another was not compared with it

- **Found by** an independent test of the lints, by a model.
- **Symptom.** An override charges an order that is `reserving`, and sets only its own flag. The reply then charges again under a new key. Under `once_per: step`, it was wholly proven.
- **Cause.** `resend` compared two sends only if the second tests a column that the first write assigns.
- **Fix.** A column that the first write only tests counts too.
- **Cost.** None of 1,013 wholly proven test models.
- **Test.** `tests/bugs/dependencies/override_beside_reply`.
