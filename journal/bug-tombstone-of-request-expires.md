# Tombstone of request expires

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a tombstone that a request writes, and that expires before the last retry of the message which it must stop.
- **Cause.** `tombstones.py` required the writer to be a subscriber, although the late input is that of its peer.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/lost_work/tombstone_of_request_expires`.
