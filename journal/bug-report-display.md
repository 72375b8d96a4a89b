# Bug: the report showed wrong verdicts and counts

- **Found by** an independent test of the web report in Chromium, by a model.
- **How it showed, and the causes.**
  - A disproven regression whose new reason is a dependency had the fixed label `unknown`.
  - A counterexample across operations always ended in the receiver's first finding, also if that one was accepted.
  - The buttons counted rows and the header obligations, without a unit. A missing fact counted findings, accepted ones too.
  - The page of a run with an invalid `?base=` showed only the base's errors. A running base was not called the base.
  - The filter split names at spaces. An improvement was a red row. The view Changes omitted an unmatched `accept`.
  - A duration had no unit, "8 proven (2 accepted)" read as accepted proofs, and a rule's proof omitted the bound on lists.
- **Fix.** The item that carries a change has the obligation's effective verdict. A chain ends in a finding that is not accepted if the
  same inputs have one. Otherwise it says so and names the others: a finding of another subscriber would need another search for the
  sender's segment. Counting obligations in the buttons was rejected, since they filter rows; the page names the unit.
- **Tests.** tests/report/test_web_counts.py.
