# An upgrade in place strands the workers

- **Found by.** An independent test of the operator's tools, by a model.
- **Symptom.** After its files were replaced, a server of `cluster up` restarted and refused the
  old workers, so every obligation was unknown at the deadline.
- **Cause.** Nothing restarted the workers.
- **Fix.** When a server or the worker node exits and the installed checker version has changed, the
  supervisor restarts the others. The first fix restarted only the workers, after a server's exit. A
  second test showed that this left another server, or one whose workers restarted first, without
  workers. A supervisor of an earlier release does not, so restart `cluster up` for this upgrade.
- **Test.** `tests/service/test_local_cluster.py`
