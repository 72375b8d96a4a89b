# Bug: edits passed behind a known hazard, a known duplicate or an exempt send

Found by an independent test of the gate, by a model. Each edit added a double charge or a loss, and exited 0.

| The edit | Cause | Fix | Test in tests/bugs/gate |
|---|---|---|---|
| changes a second key, a sender's value, or a receiver, behind a known hazard | Only the number of steps on the target was compared, and only in the blocked operation | The summary of each operation that takes part has the digests of its steps (`report/hazard_steps.py`). They are not in the obligation, whose bytes stay equal if another service is edited | edit_behind_known_hazard |
| adds a call with `retention` behind a failed `retry_window` | That premise has no field, so no step rested on it | Each step on a target with `retention` does | the same |
| puts a charge behind a `bookkeeping` publish, or a sender with `idempotency: false` | Only a finding exposed the steps of receivers | An exempt send with an unstable identity does too | charge_behind_exempt_send |
| keys a charge by a field that only a second publish renews | Only the cited publish counted | Every step on its target counts | exposed_steps_incomplete |
| fixes one call's key and breaks another's | An unprotected send covered any other to its target | With several, their values and definitions must match | the same |
| moves work to an operation with `recoverability: atomic` | Levels were compared only within one operation | That is a weakening | work_moves_to_weaker_level |

- **Cost.** A harmless edit of such a step exits 3 until the hazard is fixed. In the generated company (seed 1, scale 0.15), that concerns 4 of 390 operations, and no operation is behind an exempt send.
- **Options.** Following a hazard through all later receivers was not built: one unknown could then make every edit downstream of a busy topic a weakening.
