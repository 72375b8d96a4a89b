# Bug: the rename of a field failed the gate

Found by independent tests of the gate, by models, and by replacing one name at a time in the test models that are not proven.

| Renamed | Cause | Fix |
|---|---|---|
| A field, a column, a list or a binding, in a check that is unknown without a finding | The check's digest had those names | `plan/field_numbering.py` numbers them within their declarations. First occurrence does not work, because mappings are sorted by name. Each name is ranked by the contexts in which it occurs, in two rounds. The numbers are distinct, so only a rename keeps the digest |
| A member of a callee's result | No declaration lists it | The summary has a digest of each member's values, which pairs a removed member with a new one |
| One of the two targets of a finding | The finding names the first in alphabetical order | If the check only has renames, a finding of the same kind is known. An accepted finding is excluded, as its entry no longer matches |
| A table of another service that a hazard names | Only the operation's own tables were looked up | Those of other services are too |
| A field that a handler of a `reconciles` call sends | One digest had the values in the order of their names | One digest for each value |

- **Measured.** Before, 77 of 1,390 such edits failed the gate. Now 5 of 2,181 do, from a larger sample. Four of those also change a literal in a key, and so are no renames.
- **Open,** with an expected failure: the fifth, a finding with two targets in a check that blocks another operation. A blocker with findings has no digest. With one, each edit of its slice would change all obligations that it blocks.
- **Cost.** Three passes over the slice of each check that is unknown without a finding or ended early: 14 of 1,327 obligations in the generated company (seed 1, scale 0.15).
- **Tests.** tests/bugs/gate/pure_rename_fails_gate.
