# No name and no threshold decides a proof

## The problem

A review rewrote the faulty models of `tests/bugs` in ways that keep their faults. Of 945, neutral names made 5 proven, a
separate field name in each message 30, the suffix `refund_token_version` 38, the suffix `event_id` 33, a forwarding service 13,
four further conditions 9, and nine unrelated subscribers 3. The lints read words, compared fields of different messages by
name, and skipped busy topics. All labels here are model-labelled.

## Fields that meet

Two fields that meet in a provider key or an identity can now hold one value. Some declaration must say that they do not:

| Option | Why not |
|---|---|
| `unique` | It speaks of one operation's inputs. A charge and a refund can each have a `unique` `payment_id` with one value |
| A flag on the external or the table | One word would silence every caller of a shared provider, also the next one |
| A mark on the step | It is local, but each user of key origins would have to carry it, and the value loses it in a row |
| A mapping beside `identity` | Each reduction of a message would have to keep it, and copies of a topic to merge it |
| A namespace that differs from every undeclared field | A team that has not yet declared its `original_order_id` would get a wrong proof |
| **`{namespace: NAME}` as a type, needed on both fields** | Chosen. It travels with the field, and the gate already compares types |

`{namespace: messages}` is the one exception that works alone, as it replaces the names `event_id` and `request_id`. A copy of
a topic may omit a namespace; otherwise ten repositories would have to add it in one commit.

I expected the new default to break many correct models. It changed 7 of 2,445 models at first, and none of the 43 repairs among the
paired designs. Three refinements followed:

- Comparing the senders of a channel only by their local fields made a correct model unknown whose two identities come from one
  request, and gave the generated company 902 collisions. The value-flow analysis now decides where it reaches all sources.
  Giving a generated identifier a source of its own then lost a collision of two subscribers of one topic, which the analysis's
  oracle found at its third seed. Fields of one channel therefore still overlap.
- Within one service the search found a `key-collision` of a payment's and a refund's identifier, and so disproved a design that may
  be correct. That trace is now unconfirmed if the fields share no name or namespace, or are both `unique`. A name thus still
  selects between unknown and disproven, never a proof, and a consistent renaming keeps it.
- The key columns of a poller's table can have no namespace, so two such tables are still assumed to differ.

## The words

| Word | Replacement | Correct test models that needed an edit |
|---|---|---|
| `refund`, `void`, `alert` in a key or an external | `once_per` | 2 |
| `attempt`, `retry` | An integer that is a literal or the old value plus a literal can number attempts; `once_per` settles it | 1 |
| `command_id`, `event_id` in a payload | A sole identity beside other fields is no payload | 0 |
| `amount`, `price` | `once_per` with the names of the key | 1 |
| `version`, `time` for a guard or a counter | Every guard is a version; `bookkeeping` settles a counter | 2 |
| `deleted_by` | The other write sets that column to `null` | 1 |
| `offset`, `index` | `publish_order: preserved` | 2 |
| `not_found` | Every failed outcome can mean it, and `abandoned` does not handle it; `early_inputs: excluded` settles it | 2 |
| A tested field of an outside message, as a sign of a webhook | `once_per` | 1 |

`once_per: step` could settle every finding of this family, as it says that each call step is an effect of its own. But it is also the
upgrade step that keeps the earlier meaning, so it would have turned caught faults into proofs. It settles only two calls that
can differ: in their external, in a literal of their keys, in a number, or in the channel that leads to them. The names of a `once_per` settle the
same for one external, whose own obligation then decides. For two externals they do not: a card and a wallet can each be charged once for an order.

## The thresholds

Without the limits of 8 subscribers, 2 publishers and 3 conditions, planning the generated company (seed 1) took 64 in place of 38
CPU-seconds, in one run each on a loaded machine, and no query reached the limit on work. Repeated work was reported 470 times in place of 36, and 238
times with `once_per: step`. Many of the rest are real: two subscribers of one service add one weight to one row. Such a finding said
nothing about duplicates, and yet blocked every publisher upstream, so it has a premise of its own, `works_once`. Giving that to
resends too lost a proof's only blocker, as the writer of the row can be a callee without obligations.
A tenth of the company now has 53 unknown obligations of 898, where it had 37. Twelve of the new ones are such pairs of subscribers, and two are a
`serialization` beside a sender whose fields have other names.

A review had listed two untested cut-offs: 64 nodes for an inlined binding, and 200 for a precondition. Padding each condition beyond them
made 48 and 49 faulty obligations proven. Both are now 256, and a larger expression is unknown.

But 37 of these needed no padding: `input.flag and <condition>` sufficed. The lints asked whether an answer decides a branch for
every input, where some input is enough. `collect_decided_steps` and `find_decided_steps` give each test of fields the value that decides nothing.
They under-approximate, so no exemption may use them.

## Relays

Contracting each forwarding service in the model would have closed all 13 cases at once, but it changes steps, and so traces, or needs a
second index of the whole model. Six lints now look through `Relations.relays`. Three cases rested on a search with the subscriber in the
slice. For them, work that follows a relayed publish and shares a table with its receiver is unknown.

## Six wrong proofs

| Case | The definition was | It is |
|---|---|---|
| `mark_first_behind_gateway` | the direct callee tests the mark | any callee does, and each caller maps its statuses |
| `refund_before_unguarded_reply` | a transition can miss | or it overwrites, without naming it, a status for which the rival did further work |
| `early_inputs_ignored_on_callee`, `early_release` | a request is early only behind a subscriber, a compensation or a message | also if it declares so, or if another operation on its caller's row can still be calling |
| `counter_published_after_commit` | an ordered outbox keeps a counter's order | only if the publish commits under the counter's row lock |
| `effect_without_fence_row` | a compensation must not undo too much | nor skip a call that precedes the row which it needs |
| `callee_awaits_message` with another publisher | some other publisher sends the awaited message | none need do so |

## What remains

- A subscriber that publishes beside other work ends a double route to an external, so two subscribers that pay in that way need `once_per` by names.
- A namespace counts where a value enters the model, and where it is used, but not on the channels in between.
- A field and an initial cell, or a call's result, are still assumed to differ at a `by_key` external.

## `once_per: step` settles nothing

The rule above, that `step` settles two calls which can differ, was wrong. With `step` on every external, eight faulty models that the last release
had caught were proven, and the upgrade step makes users write exactly that. `step` has no obligation, so nothing would check the claim. Now only names
settle, for one external. Two externals need a literal in `values`. Three correct models changed their declaration, and none became unprovable.
A test adds `step` to every faulty model. Seven then have no question left; the last release proved each, and each has a correct twin in `closed_cases.yaml`.

## `unique` in an inbox

`unique` on the `payment_id` of two topics proved an inbox that both share, so a refund was dropped as a duplicate of its payment. `unique` now separates
only the values of one field on one channel. No correct test model relied on more.

## Two identities in one provider key

Two calls keyed by the `event_id` of two topics were disproven, as the fields have one name. A charge and a refund keyed by `order_id` have the same steps.

| Option | Correct design | Faulty design |
|---|---|---|
| One name confirms the collision | disproven | disproven |
| No name confirms one | unknown | unknown, also for a field outside the identity |
| **No name confirms one of two sole identities** | unknown | unknown, unless the fields share a namespace or one operation forwards its own |

The model does not say that two senders ever choose one identifier, so the trace may be impossible, and a wrong disproof cannot be repaired by a fact. Four faulty test
models went from disproven to unknown, with the same trace in the reason. A field outside the identity cannot merely identify its message, so its name still confirms.
