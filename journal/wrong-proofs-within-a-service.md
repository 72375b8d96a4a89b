# Wrong proofs within one service

Labels are model-labelled. Each row had a faulty model that was proven, and now has a test in `tests/bugs`.

| Fault | Cause | Change |
|---|---|---|
| A reset needs four inputs | A write of another key made a shorter path, which hid the longer one | A write with another literal is no edge, and an edge that cannot name every row does not settle its target |
| A bonus after MySQL shows a new row | The first guess was a missing may behavior. It is there; the duplicate needs three attempts at once | Work that concurrency 2 reaches and 1 does not is searched with 3 |
| A dirty mark is cleared | `blind-overwrite` needed the other input to read and change that cell | The flag of a changed cell counts too, in the interpreter, the kernel and the solver. The rule steps aside |
| A batch completes early | The subscriber is not stale: it reads a state that its sender only passes | Serial run `B! A B` against `B A` |
| A deadline behind a flag | A binding with one `let` did not count as chosen | One that can stay `null` does |
| A breaker opens | One abandoned input excuses every total | Serial run with an abandoned input |
| An insert conflicts with its own attempt | The probe compares only fields and literals | Serial run of one attempt |
| A replica misses an earlier input | The baseline excuses the skip by the other order | Serial run whose lagging reads see the initial rows |
| An early input only alerts | Any step that only it executes counted as handling | For the unknown, only one that the slice takes up does |
| `null` through a row; in a callee's test | Neither was followed | Both are |
| A counter under a new key | Two kinds of failure were listed | The steps that cannot fail are listed |
| Appends under MySQL's SERIALIZABLE | The level takes a snapshot, and MySQL none | Unknown if a blind append precedes another statement and its table is read. No engine has the execution |
| A message for an absent row | Only an update with `where` counted | An untested one of a request counts too. No correct model of 2,470 lost its proof |
| Work after a failed outcome | No definition covered it | Unknown without a test or `reconciles` |
| Work beside an untested update or delete; an amount behind a version guard | Exemptions for designs with equal steps | Deleted |

## Options that lost

- **The dirty mark by a ghost column** that each write renews needs no engine, but its trace does not replay, so it gives only unknown.
  A flag is limited to a literal that the peer leaves in place. Otherwise every `processing` status between two inputs of one operation would race.
- **A new counter is no progress** would be the plain definition. But a row that is created and then counted up shows only as created, which
  would disprove a correct retry limit.
- **Concurrency 3 for every proof** multiplies the states of all. The search with concurrency 1 is the smallest of a check, and only steps
  behind two statements need it.
- **An unfinished sender without its retry** (`B! A`) would flag each timer message that is meant to recover a crashed sender. With the retry, a sender
  that stops at the subscriber's write is exempt.
- **No write handles an early input** made two requests of the generated company unknown, which record a refusal and return it. Requests with a status keep that.

## Designs with equal steps

These correct models lost their proof with an exemption, and got the mark that the reason names: a dirty flag and a first scan (the `as` is
returned), a fee that is read before a charge (the same), and an approval that an edit deletes (`bookkeeping`). The generated company marks its
deletes of holds, and its wide handlers mark the calls whose outcome they may not test.
