# Loop repeats request

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** All iterations of a loop sent one `required` request.
- **Cause:** As in bug-inputs-share-message.md.
- **Fix:** The same premise covers the position in the list.
- **Cost:** One more check for each such send.
- **Test:** `tests/bugs/dependencies/loop_repeats_request`.
