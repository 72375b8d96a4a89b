# Does an advised mark prove a faulty design unseen?

Reports advise `bookkeeping` and `reconciles` for correct designs, and a faulty design can have the same steps. No check can tell the two apart, so the question is whether a reviewer sees the mark.

For each of the 202 faulty test models whose reason names one of the two marks, each step got each mark that it can have, one at a time. All labels are model-labelled.

| Mark | Edits that made the model wholly proven | Of those, the gate exits 3 for a weakening |
|---|---|---|
| `bookkeeping` | 320 | 320 |
| `reconciles` | 26 | 26 |

So no such edit passes without an approval. Not tried: two marks at once, and a mark that a new operation has from its start, which has no base to weaken. `tests/report/test_advice.py` keeps the check for the advised edits.

The advice of `external-read` is now a [fact of the external](bug-dependent-answers-were-assumed.md), which exempts the query from no other check.
