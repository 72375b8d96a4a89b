# Bug: an edit of a correct step passed behind a known finding

- **Found by** an independent test of the gate, by a model.
- **How it showed.** A counter in one branch had a known finding on `accounts`. An edit of a correct debit in another branch exited 0 with no change, although it
  added a double debit, a lost update or a broken invariant: other values, another literal in a key, a deleted test of the input, a `lagging` guard, a lock
  after the guard's read, a conditional inbox row. A receiver could likewise add a charge that needs the values by which a sender is known to break a type.
- **Causes.** The gate compared a list of protections, which each earlier fix had extended by one case. All that the list omitted could change. The
  receiver's check assumes the declared type, and its blocker stayed the same.
- **Fix.** The default is reversed. `step_definitions.py` digests each expression of the step, of the steps on which it depends, and of the writes to its guards,
  with their conditions, and the gate requires each digest of the base. An obligation lists the steps that rest on a failed dependency, and none may be new.
- **Options.** Reporting any edit of the operation would fail most pull requests on a wide handler with one finding. A finding for each step would be exact, but
  changes three layers and costs a search for each. One digest for the whole step failed for `if: not x` with an early return, and for a further column in
  a guard's write, which tests require to pass.
- **Search for more.** Random mutants of the corpus that exit 1 were checked again with a faulty branch added to the base and the edit. Of 645, 7 passed: a new
  transient outcome of the external, and a `rejected` that was removed. The declarations of targets and the exits are now digested too.
  In a second run, 6 of 988 passed: a further read, a lock, and a test of `expired()`. Their numbers are now digested.
- **A test of the fix,** by another model, found the old default in two more places: the receivers of a known duplicate had only protections, and the steps behind a failed
  dependency could lose a digest. Both now have all digests of a step (`receiver_edit_behind_known_duplicate`, `edit_behind_failed_dependency`).
- **Cost.** A harmless edit of such a step exits 3, also the rename of a literal.
- **Tests.** In tests/bugs/gate: `values_changed_behind_known_finding`, `guard_broken_behind_known_finding` and `bug_behind_senders_known_hazard`.
