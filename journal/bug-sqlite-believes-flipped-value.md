# A server on SQLite believes a flipped bit in a value

- **Found by.** An independent test of the comparison with the copies, by a model.
- **Symptom.** After one flipped bit, an expired token worked, a project's version was used twice, or a label changed.
- **Cause.** The table differed from its copy, but both passed `integrity_check`, and those values have no checksum. The table won.
- **Fix.** The copy has an index of all its columns, so `integrity_check` finds a changed value there. A copy that passes has two
  of three instances, and replaces the table's value. Tables with large, checksummed values have no such index.
- **Rejected options.** Refusing the row would let one bit stop a project or the queue. A checksum column would need a function
  in the triggers, which the connections of earlier releases lack.
- **Cost.** A third instance of the rows of runs, projects and tokens.
- **Test.** `test_flipped_bit_in_any_instance_of_a_value_changes_no_reply` in `tests/service/test_malformed_sqlite.py`
