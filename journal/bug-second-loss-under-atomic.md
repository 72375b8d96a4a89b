# Bug: under `atomic`, one loss hid another

- **Found by** an independent test of the gate, by a model: 18 of 696 models with two bugs passed. The seeded test of edits reproduced that kind.
- **How it showed.** A transaction debited `accounts`, and a crash then lost a credit to `accounts` and an update of `stocks`. The report had only the
  finding on `accounts`. With an `accept` for that, `check` exited 0. The gate exited 3, and only because it compares all steps under `atomic`.
- **Cause.** Closing a finding removes its target's labels from every total. The debit was the only applied work, so the input then looked as if it had
  done nothing, which `atomic` allows.
- **Fix.** Under `atomic`, the second test for lost work also runs for each closed label of work. It asks only that the work on open targets is
  contained. The interpreter, the kernel and the solver have it, and the solver's projection steps aside. Rules never see closed findings.
- **Options.** Reporting each missing target of the first execution fails, as the shortest execution may lack only one. Calling the search incomplete
  after a loss would make every accepted loss unknown. Requiring the observations too would blame the operation for the outcome of a call whose
  loss is already closed.
- **Cost.** One more query of the solver for each search after a loss under `atomic`.
- **Tests.** `test_second_loss_under_atomic_is_a_finding` in tests/report/test_seeded_edits.py, and tests/differential/test_closed_work.py.
