# A rewrite that kept a fault turned it into a proof

- **Found by:** a metamorphic test that a model wrote, and an independent test of verdicts, by a model. The labels are model-labelled.
- **How it showed:** of about 1,200 caught faults, each rewritten in 24 ways, these became proven.

| Rewrite | Proven | Cause | Fix |
|---|---|---|---|
| A `let` for operands, expressions or integers | 34, 7 and 11 unknowns; 9 disproofs | Guards, and the choice of inputs for a search, matched the shape of an expression | `plan/normalization.py` inlines it |
| Swapped operands | 11 unknowns, 7 disproofs | An increment was only `row.n + x` | Operands have one order |
| `(c) == true` | 35 | Conditions were decided only through `and`, `or` and `not` | The comparison is dropped |
| A schema before each table | 85 | `list_writers` took the text after the last dot | It removes only the name of the service |
| Pascal or upper case | 3 | Words were split only at `_` | `plan/names.py` |
| An early `return` before a `rollback` | 1 disproof | Work depended only on an `if` that contains the rollback | It depends on each `if` on which the rollback does |
| Nested `if` for `and` | 1 | A caller that reached another `if` counted as telling two statuses apart | Only steps with an effect count |
| A further column | 2 | A counter had to be the only assignment | That is needed only with a `where`, or for a version |
| A query of a log table | 1 | Any reader made the log a tombstone | Only one that does work |

- **Options that failed:** normalizing in the planner's slices changed the digests in reports, so that the gate reported weakenings for
  unedited operations against a base of the previous release. The normal form now exists only in `Relations` and inside a check.
- **Open:** two patterns still need a name: a value that numbers attempts, and an outcome for an unknown subject.
- **Tests:** `tests/bugs/test_rewritten_cases.py`, `tests/plan/test_normalization.py`.

## Flags with other literals

An independent test of the last changes, by a model, found that only `true` was inlined: `flag == false`, `flag != null` and `state == ready` still hid
the work behind them, and turned some disproofs into proofs. Each literal that only one block of an `if` gives a binding now stands for that block's
condition. The tests are in `tests/bugs/races/flag_other_than_true`.

Of the 61 rewritten faulty models of that test, 2 are still proven. Their flag holds `expired()`, which cannot be inlined, as each evaluation differs
(`tests/bugs/lost_work/deadline_flag`; no fix tried). A second test found no change of meaning in 4,339 random models.
