# A form costs what it changes

## Problem

The lints run on a [split, a forwarded and a folded form](cost-of-the-forms.md) too. Each had its own collisions, derived relations and queries, was written anew in every run, and was linted before the first service was planned.

Figures are CPU-seconds of one planner without forks, whose checks are answered at once, on the company with flows of seed 9401 with 40 edits. They are single runs on a loaded machine.

| Cold plan | Split | Forwarded | Folded | Declared |
|---|---|---|---|---|
| Queries | 24,720 | 1,140 | 20,400 | 31,200 |
| Their seconds | 56 | 1.1 | 27 | 36 |
| Of those, in queries that read no subject of the index that differs | 3.9 | 0.9 | 5.3 | |
| Hazards that the declared model lacks | 94 | 2 | 31 | |

Two guesses were wrong. Sharing equal queries saves two thirds of the folded queries, but a fifth of their time: the costly ones belong to wide handlers, and nearly each of those has a locked read that folds. And the folded form was not the main cost.
The selector of one subscriber had split the busiest topic, and so copied its 172 other subscribers. 91 of the 94 further hazards were `resend`, nearly all between two copies of one step. One such query took 8 s, and ended at the limit on work after an edit of the topic.

## Changes

| Change | Effect |
|---|---|
| The index of a form starts from the declared one, and finds no collisions, which no lint reads | about 4 s cold, and a further search of collisions for each form in every edit that reached one |
| A form keeps the subjects in which it differs. A query or derived relation that reads none is the declared model's. The set is updated from the changes of both models | folded: 20,400 queries to 6,614; forwarded: 1,140 to 106 |
| The copies that a selector makes of an operation are linted once for each distinct list of steps, and not at all if it and its peers keep theirs | split, with the sharing: 24,720 queries to 11,008, and 58 s to 19 |
| Each form is derived from its previous version | an edit of a comment: 0.05 to 0.012 |
| The queries of one operation run together for all forms, in one fork | they share its analyses; not measured alone |
| The young generation is collected between two operations | 2,776 to 1,376 MiB after a cold plan without forks. A planner above 2 GiB forks no lints |

Together: cold 145 to 101; an edit 1.25 to 0.44 on average, and 0.30 to 0.25 at the median; the busiest topic 51 to 31.

The hazards of 9,496 models are equal to those before, text included: all test models, and their rewrites that merge handlers or topics, forward a message or fold a statement, also with further subscribers and publishers.
They were planned in sequence by one planner, against a new planner for each.

## What is no longer found

An operation that does not read a selector has no hazard of the split form, unless it shares a table with one that the form changes. Such a hazard existed only while an unrelated subscriber of its topic had a selector, and compared
a step with its own copy. A topic with declared `messages` is linted as before.

Two copies that both make one send are not compared for `resend` either: the message that selects a copy does not change on a retry. On the company with flows of seed 9501, those queries fell from 10.7 to 2.7 s, and their hazards from 44 to 6. That exemption [proved a double payout](bug-shared-send-hides-resend.md), and is narrower now.

## Options that lost

| Option | Why |
|---|---|
| Lint only the folded form of an operation | Several lints match the read and the write that folding removes. Nothing shows that one form subsumes the other |
| Leave the other subscribers out of the split form | Their senders would lose routes through them, and facts and `joined` would need repair |
| Derive each form from the declared model in every run | The differences are 17,000 subjects, and every query that reads one would run again |
| Validate a shared query without taking over its derived relations | A later edit finds the queries to repeat through those entries |

## A first plan

Its steps ran one after another: the index, 768 checks, the collisions, each form with its lints, and then the remaining checks with the declared lints. Now the forks of all lints start before the collisions, and the planner submits every check meanwhile.
A fork keeps its results in a thread while the planner reads none, and takes the next free batch from a pipe. With 4 forks, the planner's own process uses 23 CPU-seconds for that company.

A bitmap without a lock would be simpler than the pipe, but two forks could take one batch. The dropped copy might hold a derived relation that a later batch of that fork relies on, and an edit would then miss a query.

## Smaller changes

| Change | Reason |
|---|---|
| A first plan submits the checks of flows and premises early (`planner/early_checks.py`) | They are among the longest. They start after 4 to 7 s and after 17 s, and had waited for the whole plan |
| Derived relations are updated in forks, and an update can be interrupted | It was serial in a wide edit |
| Profiles, contributions and projections are kept for each operation | An edit of one operation repeated them for its service |
| The decisions of goals are kept across an undo | The next pull request repeated them |
| The young generation's threshold is 10,000 | 12.3 to 10.9 s on a sample of lints |

Numbering the subjects in each fork, to pickle less, saved 1.5 of the planner's own 31 s and cost 240 MiB. It was reverted.

## What remains

An edit takes 0.24 s at the median on the company with flows, and 0.75 s on the tangled one. A new literal in an enumeration of the busiest topic takes 26 s without forks.
The subject of an operation includes its requirements, so an edit of `requires` repeats its wide queries. One new `derive` can change the width of a large class, which [widens](layouts-of-an-edit.md) up to 340 services again.
