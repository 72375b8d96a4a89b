# A timeline history that is damaged while its node is down spreads

- **Found by.** An independent test of cold starts, by a model, as a lead.
- **Symptom.** After one flipped bit in the history of the newest disk, its promotion copied the wrong LSN to all nodes.
- **Cause.** The supervisor compared the file only with what it had read since its own start.
- **Fix.** It keeps that copy in the file `history`, and the inspection compares it too. A comparison between nodes
  was rejected, since their disks can be on different timelines.
- **Test.** `test_history_that_is_damaged_while_its_node_is_down_does_not_spread` in `tests/store/test_damaged_disks.py`
