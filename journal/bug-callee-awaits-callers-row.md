# Callee awaits its caller's row

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A callee that fails until a row exists, and a caller that commits the row after the call, were both proven recoverable.
- **Cause:** The caller's check took the callee to return, and the callee's check took the caller to supply the row.
- **Fix:** The premise `commits_first` (`plan/hazards/uncommitted_rows.py`) fails if a `fail` is reachable only before the write, and no other operation makes that write. Blocking every callee that can fail on a table which its caller writes later would also block "call, then update the status".
- **Test:** `tests/bugs/dependencies/callee_awaits_callers_row`, `tests/plan/test_routes.py`.
