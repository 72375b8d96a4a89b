# The leader reports a row on a page of zeros as absent

- **Found by.** The author of the WAL relay, a model, as its limit, for two zeroed copies. An independent test under load and faults, by a model, found it for `components` and `blobs` with one.
- **Symptom.** Until the leader's next pass, a run or a project whose row and copy were zeros got 404. With `components` zeroed, a pull request was stored
  without its pending components. With `blobs` zeroed, the files of a run got 422.
- **Cause.** A read takes a page of zeros for one without rows. The joins with `components` and the lookup of a blob's state never read the copy for a missing row.
- **Fix.** Those reads use the copy. Before a server reads the copy of a missing run or project, it counts the key's entries in the copy's primary key with a bitmap scan, which
  does not mark them as dead (`lost_rows.py`). If an entry has no row, and the index refers to a page of zeros, the request gets 503.
- **Rejected without being built.** A search for pages of zeros at each miss, which reads the whole table. A third copy, which only moves the limit.
- **Cost.** On the replicated store, two more statements for each read of a head or of components, and for a missing run or project, and three for missing blobs. The key of an unfinished
  or aborted insert makes a read scan the copy's index and pages. None of this was timed.
- **Test.** `test_row_with_zeros_in_both_copies_is_not_reported_as_absent` and `test_components_and_blobs_on_a_page_of_zeros_are_read_from_the_copy` in `tests/store/test_replicated_damage.py`
- **Later.** [The acknowledgement log](acknowledgement-log.md) has replaced SQLite's copies and the functions for lost rows. Commit 771f902 has their code.
