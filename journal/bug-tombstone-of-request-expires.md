# Tombstone of request expires

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a tombstone that a request writes, and that expires before the last retry of the message which it must stop.
- **Cause.** `tombstones.py` required the writer to be a subscriber, although the late input is that of its peer.
- **Fix.** It is enough that the writer or its peer is a subscriber.
- **Cost.** No correct model of the tests, the independent tests or the examples gained a hazard, and no operation of the company of seed 4217.
- **Limit**, from the code. A tombstone between two requests is not compared.
- **Test.** `tests/bugs/lost_work/tombstone_of_request_expires`.
