# Work that is handed on is linted as its subscriber's

All labels are model-labelled.

## Problem

The [forwarded form](common-designs.md) took a call only if it was the subscriber's only work, and sent only fields. Known issues listed about 75 faults behind other work, and 7 behind a table of jobs. Further rewrites showed that the gap was wider. Each counts the wholly proven ones among those faulty test models that no search disproves.

| Rewrite | Applies to | Proven before | Now |
|---|---|---|---|
| The subscriber does other work before its call | 614 | about 75 | 0 |
| It also sends a value that it has read | 614 | 75 | 0 |
| It stores the message, and a poller has the steps | 491 | 100 | 4 |
| The same, with a request that deletes finished jobs | those 100 | 92, after the first fix | 4 |
| That poller calls a request | 614 | 43 | 0 |
| A table of jobs replaces a topic, without or with a request | 27 and 49 | 4 and 3 | 0 |
| A relay does other work | 381 | 27 | 2 |
| The request or the poller chooses its job by a field | 183 | 3 and 12, after the first fix | 1 and 7 |

Storing a message for a poller is the usual transactional inbox, and was the worst of them. Nobody had listed it.

## The rule

Each request or poller that a subscriber reaches by calls and jobs gets a copy that subscribes to its topic (`analysis/handoffs.py`, `planner/forwarded_callees.py`). No other step of the sender can prevent that. A form only adds hazards, so what it loses can cost a proof, and never give one.

| Part | Treatment |
|---|---|
| A test of fields on the way | It filters the copy's messages. A test of a row or a result is dropped |
| A value that is no field | The copy reads it from a table that no step writes. `fresh()` in its place would make each key look new |
| A job that a request inserts | It is a message of a further topic, which is delivered at least once and never early |
| A receiver with a selector | One copy for each job, in a further form that has only such routes. In place of the whole copy, they hid a status that two jobs overwrite |
| A publish of fields that only an inbox can stop | It makes a relay, whatever else the subscriber does. That is one condition, and needs no copy |

A third of the queued faults are found by the serial comparisons of a slice, which take each polled column for a token. They now also run on the poller as a request with the identity of its inserter (`lints/losses/job_slices.py`), unless a coarser row admits one job for each entity.

## Wrong guesses

- **A job table was one that others only insert into.** One clean-up request brought 92 of 100 wrong proofs back. Without any condition on other writers, no correct test model lost its proof.
- **A publish behind a claimed status was a relay too.** In a cycle of such subscribers, the work of the lints then grew 3.8 times for three times the model. One behind the outcome of a charge cost a correct billing system a proof. Both report that work, and are left out.
- **Each call was moved into a copy.** A `bookkeeping` call of a shared inbox then left its caller, and `remote-mark` lost it. Such calls stay.
- **Two equal copies of one callee were exempt from `forwarded-sibling`.** That hid the same fault, and was removed.
- **The cost that had stopped this earlier,** 142 and 183 proofs, was taken for false alarms. Those that I read are the questions that the same steps get in a subscriber, such as two routes that add one amount. The exception was a caller beside its own callee, which is now exempt.

## Cost

No labelled correct model, and none of 1,013 wholly proven test models, lost a proof. This table has all changes of the lints that came with this one, against their parent commit. Each figure is one run without forks, side by side on a loaded machine, with each check answered at once. Times are CPU-seconds.

| Company | Proofs | Cold plan | Median of ten edits | Slowest edit |
|---|---|---|---|---|
| With flows | 8,080 to 7,960 | 94 to 136 | 0.14 to 0.17 | 3.0 to 4.8 |
| Independent | 6,915 to 6,793 | 98 to 124 | 0.47 to 0.86 | 13.5 to 8.6 |

Other changes of that time are in the second figures too. Midway, a cold plan of the company with flows without its report took 102 CPU-seconds in place of 78, in single runs on a loaded machine. The forwarded form has 7 of the difference, and the [jobs that meet elsewhere](bug-second-selector-hides-fault.md) 10. Those had 26, until their copies lost the steps that they share. The shared writes were put back after that measurement: without a claim, a copy had a false race.

## Left open

`test_design_hides_no_open_fault` in `tests/bugs/test_design_rewrites.py` lists the models. Most need a search of a slice, such as that for early inputs, and a poller's slice does not have its inserter's topic. A callee with lists gets no copy. With `bookkeeping` on the table of jobs, one more is proven: a version from two counters.
