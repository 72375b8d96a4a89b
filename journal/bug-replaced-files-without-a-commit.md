# Replaced files without a commit reverted the head

- **Found by.** A review of the order of publications, by a model.
- **Symptom.** After the commits `a` and `b`, a publication of the files of `a` without a commit, as from an unpacked artifact, put `a` back in the head, with exit code 0.
- **Cause.** Only commits were ordered. The files of each publication are in the manifest of its run, but nothing compared them.
- **Fix.** A publication without a commit looks for its files among the component's last 100 publications, the newest first. It is refused if a publication with a commit follows the match.
  The comparison uses the files without their copies of other components' declarations, as a head has them. No schema changes, so it also covers the publications of earlier releases.
- **Rejected.** Refusing every publication without a commit once the component has one. It also stops files that were never published, but it breaks the publication of an edited working tree,
  and the clients of 0.1.0 have no `--allow-older`. Refusing any earlier files would stop each revert in a project that uses no commits.
- **What remains.** Old files that were never published look like a new edit: the two requests are equal, so no server can accept only one of them. That is an expected failure in `tests/service/test_remaining_losses.py`.
- **Cost.** One query for a publication without a commit. If the component also has publications with one, up to 100 manifests are read.
- **Test.** `tests/service/test_publication_order.py`
