# Bug: gate commands

- Found by an independent test of the gate, by a model.
- A failed gate replaced its base, `pull` wrote unread names, `publish` had wrong exit codes, and the CI jobs failed for ordinary bases or kept an approval.
- The base is protected, `pull` renames such files, `publish` exits 0 once saved, and the jobs use a worktree and the label's own event.
- Tests: tests/report/test_gate_cases.py, test_projects.py and test_ci_jobs.py.
