# Poller's condition ignored in sent values

- **Found by:** an independent test of the verdicts, by a model.
- **Symptom:** A relay that selects `row.status in (paid, void)` did not keep the list type of its topic, so its receivers were unknown.
- **Cause:** The analysis of sent values began each operation with nothing known.
- **Fix:** It begins a poller with its `where`.
- **Test:** `tests/bugs/dependencies/poller_where_ignored`.
