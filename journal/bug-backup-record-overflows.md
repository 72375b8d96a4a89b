# A record of a backup can exceed its length prefix

- **Found by.** An independent test of the operator's tools, by a model, from the code. It measured 6,376 MiB of memory for 200 versions of a file of 21 MiB.
- **Symptom.** With 200 stored files of over 21 MiB each in one table, a record passes 4 GiB, and every backup fails. That size was not run.
- **Cause.** A record had 200 rows, whatever their size, and a file can have 64 MiB.
- **Fix.** A record has 50 rows. The format is unchanged, and the peak memory falls with it.
- **Test.** `test_record_of_the_largest_files_fits_its_length` in `tests/service/test_storage.py`, with the length and the files scaled down by two bytes.
