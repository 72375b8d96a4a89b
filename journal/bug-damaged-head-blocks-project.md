# Damaged head blocks project

- **Found by.** An independent test of the service, by a model.
- **Symptom.** One flipped bit in a page or file of a head blocked every command of the project.
- **Cause.** The head was read before the request's blobs were stored, and no client has its pages.
- **Fix.** `blob_copies` holds a second copy of each published page and file, which replaces a
  damaged blob. Maintenance copies the heads of earlier releases. A request's blobs repair the head
  too, and the head's manifest is read from its run, which has a checksum. Rebuilding pages from
  each component's manifest was rejected: with one component both are the same blob. A page that an
  earlier release lost before it had a copy still needs a backup.
- **Cost.** Published content is stored twice, once without compression.
- **Test.** `tests/service/test_damaged_data.py`
