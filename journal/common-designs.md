# A filter, a hand-written outbox or a tenant hid faults

All labels are model-labelled.

## Problem

Three known wrong proofs each had one example: a forwarding subscriber, an outbox that is written as a table and a poller, and a tenant field. To see their extent, each design became a rewrite of the 1,569 faulty test models. The table counts the models that a rewrite makes wholly proven.

| Rewrite | Applies to | Proven before | Now |
|---|---|---|---|
| The steps move into a request, which the subscriber only calls | 824 | 9 | 0 |
| The subscriber also writes a `bookkeeping` row | 824 | 77 | 0 |
| It calls the request behind a filter on a field | 824 | over 70 | 0 |
| It is in another service | 823 | 11 | 0 |
| It also does other work | 824 | about 75 | about 75 |
| An outbox is a table, whose poller flags or deletes each row | 306 | 12 | 0 |
| A table of jobs replaces a topic, and its poller does the work or calls a request | 271 | 7 | 7 |
| A tenant is in each identity and key, or only in some | 1,557 | 5 | 0 |
| A tenant is in the values of each send | 1,409 | 7 | 4 |

So the worst gap was not among the known ones: the [forwarded form](forwarded-callees.md) took only a subscriber without any table or condition, and an adapter with a filter or an inbox is the usual one.

## Causes and fixes

| Cause | Fix |
|---|---|
| The form took only an unconditional call without a table | It takes each call that is the only work on its paths. The copy of the callee starts with the caller's tests of fields, so two filters that exclude each other stay apart |
| The form followed one call | It follows each request that only passes the call on |
| A fault needed the forwarded and the folded form at once | A service is folded before its copies are added. That needs no further pass |
| Four faults are found by a slice or by the index, which see only the declared model | `forwarded-sibling` asks about them for a copy: an erased row, a provider key as a mark or a collision, and a key that is tested for `null` |
| A request whose callers exclude early inputs was not tested for them, and the test of `lagging` reads is part of that | A request with such a read is tested |
| Only a subscriber in the callee's service counted as a receiver that a poller can overtake | Each chain of calls from a subscriber counts |
| The lints follow a message, but not a row | The folded form writes the insert of a row that a poller publishes as a `publish` with an `outbox` |
| Three lints required two keys to have equal fields, and one a key within the identity | Further fields in one of them do not matter |

The four models that a tenant in the values still proves have a request that resends a payment. With a field of its own it can be a new payment, and the undeclared `once_per` of the provider still asks.

## Which subscribers to write out

| Calls that are written out | Faulty models proven behind other work | Correct test models lost, of 1,006 | Obligations lost on the company with flows, and on an independent one | Mean planning of an edit, at scale 0.25 |
|---|---|---|---|---|
| Before | about 75 | | | 115 ms |
| The only work on their paths (chosen) | about 75 | 0 | 5 of 8,085, and 5 of 6,871 | 111 ms |
| All whose values are fields | 0 | 2 | 142 and 183 | 126 ms |

The times are single runs on a loaded machine. The last row is one condition in `planner/forwarding_calls.py`. Its copies lose their order with the caller's other work, so `forwarded-sibling` reported rows that the caller writes first, and five of the new unknowns were at the limit on deliveries. Most of its false alarms came from inserts into tables without a unique constraint and from upserts, which that lint now ignores; it was not measured again after that. That gave 40 obligations of the independent company their proofs.

The first version folded the insert for each poller that publishes, and removed that publish. A poller with further work then lost a hazard that the folded form had found, as the rewrite `read_before_update` showed. Only a pure relay is folded now.

## Jobs that a field selects

A handler is [split by a field](written-forms.md#a-field-in-place-of-messages) if its jobs share no work, or if their own writes meet. One audit insert before the branches therefore hid the faults of jobs that meet through a read: 19 of the 192 faulty models whose handlers can be merged.

| Jobs with shared work are split if | Still proven | Split handlers in the company with flows, and in the independent one |
|---|---|---|
| Their own writes meet | 19 | 48 and 7 |
| One also reads what the other writes | 9 | 48 and 7 |
| One reads what the other reads or writes (chosen) | 5 | 48 and 7 |
| No shared step has the target of an own step | 0 | 83 and 60 |

Each split handler repeats the searches of its slices for each job, so the last option was not taken. Its cost in seconds was not measured.

## Tests

`tests/bugs/test_design_rewrites.py`, whose long mode applies each rewrite to each faulty model.
