# Writes lost after store recovery

- **Found by.** An independent test of the service, by a model.
- **Symptom.** After `store recover` or a restore, a running server confirmed a publication and
  never stored its files. After its restart the project was blocked.
- **Cause.** `ManifestIndex` dropped the blobs of a request that it remembered as pinned, and no
  transaction checked them. `RemoteReports` and `RunWatcher` made the same assumption.
- **Fix.** The admitting transaction confirms every page, and the files of each new page. If one is
  absent, the server forgets its index and tries once more. A report with lost chunks is executed
  again with them. Ended runs are forgotten after an outage, or if the server's heartbeat count does
  not rise. Detection by heartbeats alone was rejected: a request can precede the next heartbeat.
  The report cache and the planners' files and results are addressed by content, and stay valid.
- **Cost.** One look-up of the page digests in each batch of admissions; not measured.
- **Test.** `tests/service/test_restored_store.py`
