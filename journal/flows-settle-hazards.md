# Flows settle hazards

## The problem

A lint gives unknown for steps that a correct design can share. Its only answers were marks and `accept`. A proven flow over the same steps changed nothing, and
a `once_per` by names silenced a lint even while its own obligation was disproven.

## Where the dependency is decided

| Option | Why not |
|---|---|
| Silence the lint, and let the declaration's obligation fail the run | The operation is reported as proven beside a disproven flow, and `--select` hides that flow |
| A premise whose member is the composed check | The verdict of a flow is more than its check: open questions, bounds and static premises would all have to enter the fixpoint |
| An assumption, which the report turns into unknown | Each section of the report would depend on the set of failed flows, and blockers would lack the cause |
| **Plan as if each settling obligation were proven, and plan again if one is not** | Chosen. `Intent.unproven` is one more input of the views, so only the queries that have read it run again |

A pipeline starts from the set of its last run, so a base with a failed flow is planned once. The verdicts do not depend on that guess. The cost of the second plan was not measured.

## When a flow covers a step

"A condition fails if the step counts once more" has two readings. Under *in some row*, `row.refunded <= row.charged` covers a refund, although two charges
admit two refunds. The lint takes *in every row that the conditions admit*, and enumerates the counters from 0 to 3. Two steps must also have related counters:
`row.card <= 1` beside `row.wallet <= 1` says nothing of both.

A flow sees counts, and no values. A saga that counts its charge would otherwise settle a stale price in that charge. So only ten lints can be settled: those of repeated work,
and two of owed work. For the latter the write must be able to miss. One that overwrites the rival's status counts all the same, so the flow holds although the fault is there.

A count with `when` or an amount, and a flow with `assume`, cover nothing. That is conservative, and can be relaxed.
