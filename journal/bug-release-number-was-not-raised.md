# An old server decided a new run, because a constant was not raised

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** During the documented upgrade from 771f902, the only new server stopped. The old one claimed its run, and proved a faulty design.
  After an upgrade, `status` and the metrics also showed the old release's proofs of a head until its next publication.
- **Cause.** [The first fix](bug-new-run-decided-by-old-release.md) ordered releases by `RELEASE_NUMBER`, which each release had to raise by hand. 0.2.0 did not.
- **Options.**

  | Option | Result |
  |---|---|
  | A test that pins the checker version to the number | Fails after every edit of the checker, so it would be updated without thought |
  | Derive the number from the package's version | That can be left unchanged too, and a source directory has none |
  | Never claim a run of another version | Runs that the last old server leaves in the queue would never end |
  | **The store ranks versions by the first start of a server** | Chosen. Every change of the deciding code is a new version, with a rank above all earlier ones, and above the fixed 3 of the released builds |

- **Fix.** `reservations.rank_version`. A summary uses the head's run only if this checker version decided it, and otherwise checks the head again.
- **What remains.** A downgrade to a build that has never run on this store, and that is later than 0.2.0, looks like an upgrade.
- **Cost.** Each heartbeat reads the reservation in place of inserting it. Each head is checked once more after an upgrade.
- **Test.** `tests/service/test_leases.py`, `tests/service/test_upgrades.py`
