# Three stalls of the service that stay open

Found by the work on [overload](bug-tls-overload.md) and by earlier measurements, all by models. None loses data or changes a verdict.
No fix was attempted. Each has a strict expected failure, which passed in a control without its trigger.

| Stall | Cause | Why the fix is not small | Test; control |
|---|---|---|---|
| With one planner, a small run waits for a cold load | A load holds the planner's only thread | It needs a second process beyond `--planners`, which operators use to size memory, and claims beyond the planning slots | `test_small_run_passes_the_cold_load_of_the_only_planner`; two planners |
| A queued run outlasts its deadline | The deadline starts when the run gets a planner | Even a report of unknowns needs a planner to list the obligations. Counting the queue alone would end no queued run, and would turn late proofs into unknowns, against the documented `deadline_seconds` | `test_queued_run_ends_soon_after_its_deadline`; a free execution slot |
| No hint while the TLS processes lack CPU | `Retry-After` needs a completed handshake | A TLS alert carries no delay, and handshakes in the main process starved the runs | `test_client_gets_a_hint_while_the_tls_processes_get_no_cpu`; processes that are not suspended |
