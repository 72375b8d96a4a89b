# A solver for wide handlers

Times are CPU seconds on a machine that other jobs loaded, where identical code varied by a factor
of 1.5. Labels are model-labelled. [docs/solver.md](../docs/solver.md) has the design.
The figures here are with Z3, which [a lazy loop](lazy-solver.md) has since replaced.

## The problem

A handler with 20 fields, or with 25 branches on the columns of its rows, has more scenarios than
the explicit search can enumerate. It decided 1 of 200 handlers that are wide in their input, and
none of 26 that are wide in their rows. Rules prove many of them, but find no counterexample.

## Designs

| Design | Outcome |
|---|---|
| Splitting scenarios lazily in the interpreter | 300 times slower than the kernel. It proved none of 28 true obligations of the second shape in 20 s each. |
| Symbolic values in the kernel | Adopted for narrow handlers. It stays exponential in independent flags. |
| Comparing each label of a total alone | Unsound, unless one baseline execution explains all of them. So is any abstraction that enlarges the baseline. |
| Slicing, cutoffs, BDDs | Not built. |
| **Bounded model checking of partial orders, with the baseline refined by counterexamples** | Chosen. The prototype decided 488 of 488 obligations of 200 unseen handlers, none against its label. |

The solver is a third statement of the semantics, beside the interpreter and the kernel. That is
its main cost, and the reason for the differential test.

### Which solver

| Solver, in the prototype (total / longest task) | 13 handlers | 60 unseen seeds |
|---|---|---|
| Yices, without reductions | 137 / 36, two timeouts | 104 / 2.0 |
| Z3, untuned | | 366 / 16, one timeout |
| Z3 with Tseitin clauses and its parameters set | 82 / 6.1 | 168 / 3.3 |
| Yices | 50 / 4.6 | 106 / 3.0 |

cvc5 timed out on every transcript. Yices is faster, but it is GPLv3, its makers do not publish it
on PyPI, and its limit depends on time. Z3's `rlimit` is deterministic, so a limit can be cached.

## Each technique's gain

| Technique | Without | With | Workload |
|---|---|---|---|
| Lemmas | 227, four timeouts | 115 | prototype, 45 handlers |
| Symmetry | 128 | 115 | the same |
| Visibility and its minimality | 127 / 26 | 82 / 6.1 | prototype, 13 handlers |
| Projection | 123 / 23 | 82 / 6.1 | the same |
| Minimality | 106 / 16 | 82 / 6.1 | the same |
| Implications between order atoms | 5.7 | under 0.8 | one satisfiable query of generated seed 105; its lemmas run about twice as fast |
| Folding the distinct identities of two inputs | over 25 | 8.0 | seed 107, recoverability of two inputs |
| Writers first | over 25 | 7.3 | seed 105, the same task |
| Writers first | over 25 | 5.1 | seed 105, idempotency of two inputs |
| Writers first, with three of them | 2.4 | 4.3 | seed 104: a loss on a small handler |
| Further findings in one solver, formulas with three attempts, cheaper preferences and a smaller trial of the kernel, together | 78, 138, 37, 63 | 15, 38, 26, 42 | four faulty handlers of `tests/cases/handlers` |

The last row's handlers have 5 to 20 findings each. Formulas with three attempts alone gave 66, 107
and 52 for the first, second and fourth.

## What failed

- **Clocks.** Bit vectors were several times slower, and integers gained nothing. With Z3's
  `linear-order` relation, one lemma of seed 105 took over 13 s, against 3 s.
- **Abstract data.** Uninterpreted sums and comparisons made lemmas about twice as fast, and about
  four times with dense difference logic for the clocks. That needs a second solver for the lemmas
  that depend on arithmetic, and listing the writers first gained more.
- **Lemmas on reads and on branch conditions**, as cut points. They moved the time from one query to
  another, and seed 105 still exceeded 25 s.
- **A lemma that each transaction commits once for an input.** A task of 6.5 s took 7.3 s.
- **Trying a query on two attempts first**, by assumptions. The terms of the attempts that do not
  start still need values, so it was no faster.
- **Z3's parameters**, on four tasks that take 10 s, 13 s and two timeouts by default: `relevancy=2`
  and `arith.propagation_mode=0` time out on all. `phase_selection` 0 and 2 and `arith.solver=6`
  help one task and hurt another. Push and pop, and `sat.smt`, were slower.
- **Cubes** on attempts or order, sharded lemmas and a portfolio of seeds barely shortened the
  slowest task. Atomic transactions, an upper bound for Lipton's reduction, gained at most twofold.
- **Preferences one at a time** took 4,876 queries and 33 s for one handler. Dropping a whole
  unsatisfiable core at once needs at most 26 for each group.
- Reusing the reads of a locked row, normalizing conditional sums and splitting disjunctions gave
  no clear gain.

Merging small peers into one operation with a selector took the prototype from 188 to 115. It is
not built here, because a task is one list of inputs and is cached as such.

## Race freedom

A race is one formula over two inputs, without a baseline. One attempt for each input cannot prove
its absence: 17 of the prototype's 129 random races needed more. An earlier definition gave 12 wrong
proofs and 11 false alarms on 91 probes, against 1 and 3 for the one that was fitted to them.

Offering errors at every statement changed one of 3,199 verdicts, which had an `unlimited` lock. So
the formula has them only there and under `on_error`.

## False proofs

Both prototypes had a query that was unsatisfiable by mistake. In one, the definition of a cell of
an absent row was circular. Only the differential tests found them. The prototype's tests missed 1
of 16 and 2 of 10 seeded faults, so this test also requires a solution of the formula for each
random walk of the interpreter.

The rewrite inherited one defect, which that test found: in a concurrent strategy, a failing step
and the end of its attempt had different positions.

A last run on 60 new seeds in nine families compared 1,029 proofs, 873 of them with a complete
search of the kernel, and replayed 619 findings. Its two failures were defects of the test. With the
solver alone, 36 of 37 unseen faulty wide handlers were disproven within 30 s, and the last in 27 s
of CPU time when run again with a longer timeout.

Of 38 seeded faults, random slices detect 28. Five others survived 120 seeds: equal statuses, an
incomplete baseline, a projection without its lemma, and two of the race rule. Random slices are not
known to detect the last five either. A model under `tests/` detects each of the ten.

## Attempts that cannot go on

The formula has only attempts that end, and a crash was offered only after an event that others can
observe. Under must, an insert with a `null` key has no transition. So an attempt that reached one had no
solution but a crash before its transaction, and the writes before the insert counted as unreached. An
attempt after the end of faults, which cannot crash, lost all of its steps. A long mode found it.

Offering a crash after every statement would have added a variable for each. Instead, an attempt can stop
before each step that a static condition says may be disabled, which in may is almost none.

## Compensation, lag and retention

| Construct | Encoding | Rejected |
|---|---|---|
| A pause in the baseline | one clock for each part of an attempt | Free clocks for all events, which would need the constraints on locks. With two pausing inputs of three, the interpreter's pauses do not nest. Fewer complete totals can hide a violation, so that case is a limit. |
| A lagging read | a marker with its own clock, which a strategy places | A flag for each missed commit: the commits of later attempts are unknown when the choices are made. A lagging read by prefix needs a marker for each row, and is not built. |
| Expiry | a marker for each input and target, as often as the input can store | |

390 random slices of the three new families agreed with the interpreter and the kernel, after the test
learned that an expired table hides its rows. One seeded fault survived 80 seeds: a complete
baseline whose pause no compensation follows. A model under `tests/` detects it.
