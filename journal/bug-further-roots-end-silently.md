# The searches of further roots had no fault, and ended silently

- **Found by** an independent test, by a model: a row that remembers its last two identifiers credits twice after three roots and a redelivery.
- **Cause.** Three roots were searched only without a fault, even with `bounds: {inputs: 3}`. A limit of that search left the proof as it was.
- **Fix.** Three roots get one fault. The lists run with their faults first, which the pooled search makes nearly free, and without them only after an early end.

With the faults, that search ended early for 9 correct test flows and none of the 72 searched flows of three companies. Only one of the 9 ended in a list of at most four roots without faults.

| Option for an early end | Result |
|---|---|
| Always unknown | Loses the 9, mostly for lists of five or six roots that no default promises |
| Always an assumption | Enough unrelated steps would turn a fault of three roots into a proof |
| Unknown for up to four roots without faults, else the assumption `unsearched-roots` | **Chosen.** A declared `bounds.inputs` turns that unknown into the assumption too, so no design becomes impossible to prove |

With only the low limits, that unknown also hit a correct model of three operations, whose three roots have 2.9 million states. So the lists that a proof needs get the full limit after an early end.

- **Cost.** Those 72 flows took 22.6 CPU-seconds in place of 21.8, together with two other fixes, in one run each.
- **Tests.** The last three of `tests/intent/test_flows.py`.
