# Rows that earlier inputs produce

## The problem

A search has two inputs. If one of them must create a row, or move it to a later status, none is left
for a race on that row. The [third review](third-soundness-review.md) added one setup input for narrow
handlers. Four kinds were still proven: a bug behind two setup inputs, one beside a poller, one in a
wide handler, and, as the [fourth review](fourth-soundness-review.md) found, every total loss behind a
setup input. The baseline may run the setup last, so the empty total is complete, and even
`delivery: at_most_once` was proven.

## How often later rows raise a false alarm

In 2,534 checks of the cases, a violation from later rows was followed by a proof with one setup input
six times, and three sweepers had one that no search examined. A company at scale 0.1 had none. At least two of
the six were wrong proofs that need four or five inputs. Others were correlations that independent
rows lose: a row that only the checked input's own identity can create, with other values than that input's.

## Options

| Option | Result |
|---|---|
| Every violation from later rows gives unknown | Not built. It loses five shared cases, and any design in which a status implies a row of another table (`rows_of_two_tables_agree`). |
| As many setup inputs as the longest path of any status | Not built. A machine of five states would need six inputs, so the same designs would end in a limit. |
| A witness: a solver looks for a sequence of inputs that produces the violation's rows | Not built. The solver lacks pollers, and a missing witness says nothing about other violations. |
| Count the inputs that this violation's rows need, search with that many, and close a refuted finding (chosen) | All cases hold. Two setup inputs give a counterexample, and three an unknown that larger bounds settle. |

A loss is never refuted, since no search with a setup input can see it. It stays unknown. A baseline that
respects the real order of inputs would give a counterexample, but changes all three engines.

## A wrong guess

The first version made `create_refund_fix` unknown after 113 s, and `perform_reimbursement_fix` ran out of
its 200 s. Both have tables with keys such as `[execute, input.refund_id]` and `[poll, input.refund_id]`, which
were opened because only a single key counted as an inbox. With the test by pairs of keys they are proven, in 13
and 30 s on a busy machine.

## The order of the searches

The declared rows used to be searched first, and the later rows after them. The later rows include the
declared ones, so they now come first, and most proofs need one search. In a company at scale 0.1, five of eleven
proofs by the solver had taken two or three searches, such as 12.2, 4.0 and 14.0 s. The gain was not timed by itself.
