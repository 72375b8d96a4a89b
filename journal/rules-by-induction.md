# Rules for handlers with many paths

[Joined paths](joined-paths.md) replaced this family, except for invariants. Its code is in commit `49f66fa`.

All expected verdicts here are model-labelled. All times are CPU times on a busy machine, one run each.

## The problem

The [rules on paths](rules.md) give up beyond 500 events, and a handler with ten independent branches has more. They also give
up on every peer of such a handler. In the generated company that is 40% of the operations.

## Options

| Option | Result |
|---|---|
| Raise the limits of the paths | Reasoned, not built: the number of paths doubles with each branch. |
| Induction on effects with an SMT solver, in place of the paths | Prototyped: 1,224 of 1,330 narrow goals at 39 ms each, against 1,225 at 1.5 ms. It missed 50 goals of 1,500 random models that paths prove. |
| Induction after each miss of the paths | Measured on the company without wide handlers: it proves 7 of the 167 misses, at about 0.1 s for each miss. Rejected. |
| Paths if they are known, otherwise induction | Chosen. Both families stay, which is 6,200 and 3,300 lines. |

The induction is built on `retrycheck.symbolic`, so an attempt is evaluated symbolically by one piece of code, which the solver
also uses.

## The prototype

It had 4,475 lines, and ran under the first release's semantics, without dependencies on other operations.

| Workload | Result |
|---|---|
| 282 correct wide handlers of its own generator | 749 of 749 obligations, and none of 108 false ones; p50 356 ms, p90 924 ms, maximum 2.2 s for a handler |
| Ten times the fields, options and peers | 53 of 54; p50 1.9 s |
| 13 obligations of realistic handlers | 4 at first, 13 after tuning |
| Seeded faults | 23 of 27 caught |

Of 220 true obligations it proved 150 with no inferred rely, and 161 without arguments that hold only for two inputs. Those
arguments were not built again: such a proof covers no more than the solver's search at the default bound, which now exists.
So every proof by rule holds for any number of inputs. The price is the recoverability of handlers with two commits on shared
rows, and of their peers. On 78 models of the prototype's generator the first version proved 114 of 142 true obligations, and of
the realistic handlers the 7 obligations for idempotency but none of the 6 for recoverability.

## The company's wide handlers

`python -m benchmarks.company.wide DIR --first-seed 200 --count 54`: 27 correct handlers with 138 peers. No false obligation
was proved. These seeds were used for the changes below, so the figures after them are not held out.

| Goals | Count | First | After the changes | Mean time |
|---|---|---|---|---|
| Wide handlers, idempotency | 27 | 25 | 23 | 0.8 s |
| Wide handlers, recoverability | 27 | 14 | 22 | 1.1 s |
| Wide handlers, race freedom | 27 | 21 | 23 | 0.2 s |
| Wide handlers, other properties | 13 | 11 | 13 | 0.8 s |
| Peers, idempotency | 138 | 137 | 137 | 0.28 s |
| Peers, recoverability | 138 | 104 | 112 | 0.31 s |
| Peers, race freedom | 138 | 138 | 138 | 0.05 s |

Two handlers lost their proof of idempotency in between, because subscribers became continuations.

| Change | What it fixed |
|---|---|
| An induction on commits finds the columns that are never `null` | A write that copies a column made both nullable, so arithmetic could fail. It fixed no measured goal alone. |
| A key that is read from an unwritten column names a row of an `initial: present` table | 2 handlers |
| A row that only one input can insert is absent at first, also among relaxed rows, for the question whether an attempt returns | 4 handlers |
| A cell under a lock is unchanged at the instant of the serial run | 3 handlers |
| Tables that nobody writes are no access; tables that nobody reads are not overwritten | 2 for serialization |
| Two increments do not conflict | 1 for races |
| A peer's writes and sends for the same message are compared too | about 10 peers |

Speed did not improve much. Trying a proof first without relies and on relaxed rows took a sample from 51 to 49 s, which is
within the noise: what it saves in the 70% of goals that succeed, it repeats in the others. The profile is flat: Z3's `check`
is 20%, parsing 10%, and the rest builds terms. A cache of a peer's lemma across goals was estimated at 12% and not built, since
the goals of one service run on different workers.

## Wrong proofs, and what found them

| Wrong assumption | Found by |
|---|---|
| The declared initial rows suffice although they keep a step from running | 1 of about 660 random models |
| An optional field identifies an input | the same run |
| A late call is harmless if no other attempt has an effect. The interpreter also counts a resend of its own attempt. | 1 of about 500 random models, in a rule on paths |
| A delete overwrites only the existence of a row | 1 of 2,500 composed models with a copy of the handler as a peer |
| A write that can never match is no work that an `if` skips | 1 of the same 2,500 |

After the last of these, 3,000 mutated models showed no wrong proof of race freedom or invariants, and 1,320 models none
in 3,990 searches of all properties. The rules on paths of the first release had about 300,000 models, and errors at a rate
of one in 30,000, so these runs are too short to exclude such errors.

Of 25 seeded faults, the comparison on random models caught 22, each within 1,600 models. Three survived 4,000 models each:

- A merged attempt may deviate from its leader after its last effect. A near miss in `tests/rules` catches it.
- No input is early. A near miss catches it.
- A row lock outlasts a lost connection in a transaction that does not commit. `test_row_lock_is_lost_only_before_call_that_no_commit_follows` in `tests/rules/test_history.py` catches it.

## Not covered

Pollers, `lookup`, reads by prefix, lagging reads, `final_state`, and recoverability with `compensates` or `abandoned` have no
rule. Their baselines differ from the one that a merged attempt runs in, and no argument was written for them.
