# MiniSat with lazy lemmas in place of Z3

Times are CPU seconds on a machine that other jobs loaded, where identical code varied by a factor
of 1.4. [docs/solver.md](../docs/solver.md#solving) has the design. `f6f7187` is the last commit
in which the solver layer uses Z3 for whole formulas.

## The problem

The solver was 45% of the workers' time. The 13 solver searches of a small company took 81.6 s: 39 s
in Z3's search, 9.6 s in its parser, and 33 s in Python.

Z3's statistics for six slow tasks showed that the search was small: 19,960 conflicts in 8.8 s. But
each conflict took 1,250 propagations, at 3 million a second, and the text was 17 MB. A formula had
about 13,000 Boolean variables, against 400 strings, 230 clocks and 150 integers. With the clocks
replaced by free Booleans, 465 of 499 queries kept their answer. So the formulas are propositional,
and the theories rarely matter.

## Result

The same 46 tasks (six checks of wide handlers, seed 1), in three rounds of one run each:

| Version | Total | Longest task |
|---|---|---|
| Z3, at `f6f7187` | 63.7, 61.7, 60.0 | 5.1, 5.6, 4.7 |
| Z3, with all other changes below | 50.6, 37.4, 42.7 | 4.9, 4.4, 4.3 |
| MiniSat, with them | 22.2, 16.5, 16.8 | 2.8, 2.3, 1.9 |

The 13 models of `tests/cases/handlers` took 865 s before. Twelve of them then took 182 s in place of
601, and `transaction_event_report_bug` 75 s in place of 264, with a limit of 30 million units after
a finding. Changes to the checker and the rules are part of those two figures.
After the deletion of most rules by induction, the twelve took 99 s, at most 19 s each, and
`transaction_event_report_bug` 134 s with a limit of 60 million units. With 30 million again, it took 54 s at `b63f695`.

The aim was 5 to 10 times, and no task over 2 s. What remains is 38% in MiniSat, 17% in the checks of
its models, and 45% in building formulas.

## Each change's gain

| Change | Without | With | Workload |
|---|---|---|---|
| The lazy loop, untuned | 17.1 | 8.8 | six slow tasks |
| No garbage collection during a task | 16.4 | 14.9 | eight slow tasks |
| Chains of clocks known to the loop, and a fast path for two operands | 14.9 | 13.0 | the same |
| Splitting a string comparison with a leaf at once | 1,334 and 365 rounds | 1,014 and 235 | the same, for clocks and for splits |
| Fixed clocks for attempts that do not start | 15.7 | 11.1 | six tasks of two real handlers |
| "Writers first" only for two monitored inputs with at most two writers | 10.2 | 4.0 | recovery points. Without it at all, two other checks went from 4.9 and 6.1 to 11.3 and 10.3 |
| Lemmas only after a bounded try | 33.2 | 31.3 | six faulty checks; 18.9 and 17.5 for five proofs |
| Answering from the last model | 23.6 | 20.8 | three faulty checks |
| One and two attempts first, after a finding | 19.4 | 10.7 | a race check with seven findings, with one more memo. Before any finding it cost 12%, so it waits for one |
| A fixed size for each group of rows under a prefix | over 20 | 0.7 | limits of 500 rows and of a sum of 24,000. Z3 took 1.7 s with 14 bits of weights |

Closing all findings of a list in one task, dropping the partial formulas, and the memos of static
analyses were measured only together: they are most of the second row of the result.

## What failed

- **The rules on the same loop.** Their times are integers, so their formulas are difference logic. One
  query took 341 rounds and over 10 s, where its whole check takes at most 2.3 s with Z3. They keep Z3. A
  graph algorithm for difference constraints would shorten a round, but it is a solver of our own, and
  was not built.
- **Other SAT solvers** of PySAT, on tasks that took 14.9 s with MiniSat 2.2: Glucose 4 15.7, MapleSAT
  16.3, Glucose 3 17.5, CaDiCaL 1.9.5 17.8, CaDiCaL 1.5.3 18.5. The queries are too small for them.
- **Transitivity through the ends of attempts.** With two attempts at a time, every cycle passes two that
  do not overlap. Added eagerly, those clauses cut the rounds for clocks from 1,013 to 384, but
  doubled the comparisons: 18.8 s against 14.9. Added for each cycle found (`lazy-solver-bridges.patch`),
  they took 12.2 s against 11.1. Many of the cycles were among attempts that had not started.
- **Phases** for the comparisons of clocks, set once, for each query or after each cycle: 14.2, 15.2
  and 14.7 against 14.1.
- **A variable with clauses for the latest commit**, in place of a gate for each pair: 15.7 against 14.1.
- **At most 3 lemmas for a model**: 2,430 rounds against 1,014. More than 30 gained nothing.
- **No lemmas on totals**: 46.7 against 32.8, all of it on lists with two wide inputs.
- **Integer bits** for the size of a group. Z3 branched for minutes on one conjunction.
- **A fallback to Z3** for satisfiable queries was planned and not needed.

## Risks

The loop enumerates where a theory solver would reason. A sum of many independent conditional terms is
its worst case, so totals are now counted in unary. A formula with 100 events for each attempt needs hundreds
of rounds for the clocks, at 12 ms each.
