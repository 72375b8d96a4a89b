# Checking a construct also as it would be written out

All labels are model-labelled.

## The problem

A construct is lowered to basic steps, and keeps every execution. But about half of the faulty test models are stopped
by a lint or by a check that follows the search, and those match the steps that users write. Independent tests found that
a topic with `messages`, a second unique index, a consumer of dead letters and a signal each turned a caught fault into a
proof. Three new rewrites in `tests/support/construct_rewrites.py` measured it on the faulty test models:

| Rewrite | Faulty obligations | Proven before | With the lints on the split model, and no cut key | With the forms of a slice too |
|---|---|---|---|---|
| `merge_topics`: several topics become the types of one | 260 | 34 | 9 | 1 |
| `merge_handlers`: one operation also handles those types | 73 | 22 | 6 | 0 |
| `add_redundant_indexes`: an index on a value derived from the key | 730 | 106 | 12 | 3 |

No correct obligation of those rewrites lost its proof, and 66 with the index gained one, as the cut key had also
caused false alarms.

## Options for message types

| Option | Result |
|---|---|
| Teach each lint that a channel is a topic and its types | Not built. Over 150 lines compare topics or operations, and each new lint would have to know. It does not reach the checks of a slice, which were 15 of the 56. |
| Split the topic in the loader | Not built. Obligations, findings, `accept` and facts would get other names, and the order between types would be lost for the search. |
| Run the whole pipeline on a second model | Not built. It doubles the reports, and a disproof there need not be one of the real model. |
| Run the lints on a second, split model, and check each slice again in its split forms | Chosen. No lint knows about it, and both can only withdraw a proof. |

`model/type_channels.py` builds a handler for each type by partial evaluation, with an empty `let` for each excluded step, so
indexes stay. `planner/typed_hazards.py` keeps a second index and second queries, incrementally, and only if a topic has
`messages`. The lints on the lowered model still run, so nothing that they caught is lost.

Three things must survive the split, or correct designs cannot be proven:

- **Identity.** Without `message` in it, two types never share one, so one inbox serves all. The fields of the identity get a
  namespace for each type, unless a key uses them without the rest, as `order_id` of `[order_id, version]`.
- **Members.** The types of a topic share its partitions, so equal routing keys still meet on one member.
- **Order.** The semantics has no order between two operations. So a proof that consumes the order of the topic is not checked
  with its handler split. The lints still are. This is a gap: such a handler gets no split check of its slice.

## The forms of a slice

`checker/written_forms.py` checks each form after a proof, by a rule if one applies. A finding there gives unknown.

| Form | Shows |
|---|---|
| A handler for each type | all that the checks find between two operations or two topics |
| The row is inserted before its index entries | a late claim, whose loser had conflicted on an entry first |
| A dead letter needs an earlier attempt | a consumer that omits work, which the baseline had chosen freely |
| The path to `abandoned` is an operation, and the other path its peer | work that a retry of that path skips |
| Only an attempt that has returned is followed by one that gives up | a refund of finished work |
| A workflow returns at its `wait` | an input that precedes the row of a waiting workflow |

Removing the entries was the first idea for the index. It also removes the conflicts by which an index protects, so correct
designs would be unknown. The first version of the fifth form had no baseline that gives up. It reported a correct
consumer, from a later row on which the source does nothing.

No engine changed, so a faulty design of these kinds is unknown, and not disproven.

## The hash

A stored report names its model by a hash of the lowered steps. So each change here comes after that hash: the names of
bindings, the types that have a field, and the `initial` of an indexed table.

## A field in place of `messages`

Users also write the type by hand, as `action: [pay, cancel]`. Two more rewrites merge handlers that way:

| Rewrite | Faulty obligations | Proven before | Now |
|---|---|---|---|
| `merge_handlers_by_field` | 67 | 20 | 1 |
| `merge_requests` | 118 | 35 | 2 |

So a field is a *selector* if its values lead to separate work, and its channel is then split like a topic with `messages`. A
sender must send a literal, or forward a field of its own input, which is then split too. Otherwise only the slices are split.

The first version took any field with two branches of different work. That split 237 of the 420 services of the generated
company, whose handlers share most steps between those branches. The copies of those steps looked like conflicts: 115 new
false hazards, and planning took 534 s in place of 20 s. The second version required jobs that share no work. One audit insert
after the branches then brought the wrong proof back, and so did a `bool` as the selector. Allowing any shared step selected 115
handlers of that company, and planning did not end within 100 s.

Now a `bool` can be a selector, and jobs may share steps if their own steps meet on a target that no shared step has. No handler of
that company is split. The second pass drops its hazards on the targets of shared steps, one of which cost a correct model its proof. The target of an update is its column. The price is a gap: a shared step on the target of an own step keeps a handler without
`messages` from being split, and so do jobs that meet only through a read. Counting reads selected two handlers of that company.

The rewrites then still proved six faulty obligations. Each is now pinned in `tests/constructs`, or a case of its own:

| Cause | Fix |
|---|---|
| A peer with a selector got one input, where the bug needs one of each type | The forms of a slice split its peers too |
| The typed forms replaced the other forms of their slice, and one missed a late claim behind an index | They are added to them |
| A caller was not taken to overtake its own send of another type | It is, if it has a selector |
| A column stored a key from a mapping, so the mapping stayed, and looked like an inbox. That needs no construct | The resolved form replaces that value too (`stored_key_hides_late_work_bug`) |

The first forms lost one fact of the declared topic: if the identity omits the type, two types never have one identity. An ordinary
handler with an inbox or an audit row by `event_id` became unknown, as two types could share that row. The one test model with a shared inbox was not affected,
and the rewrites put the type into the identity. A probe by hand found it. The message of each type now keeps its `identity_scope`,
and the domains of the searches separate the identities within one (`types_share_inbox_fix`).

Comparing the jobs of a selector by column also split `buy_shipping_label_fix`, whose branches only store the field's value, and left it unknown at a bound.
Such a step is one case of `set: {column: input.field}`, so beside a shared step of its table it counts as shared.
A timestamp that every update sets then hid the race of two jobs again, as the rewrite `add_columns` showed. A shared column that no `if` tests is now no target. That selects no further handler of the company or the tests.
