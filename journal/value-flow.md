# Collisions by a value-flow fixpoint

## Problem

Two sends collide if senders have passed one value into both identities. The planner listed the routes upstream of each send, and compared them in pairs.
On an independently written company, a tenth of the services took 983 CPU-seconds. Handlers of three steps that forward one identifier between 12 topics
showed it alone: 7 s for 80, 77 s for 160, and 1,009 s for 320 with cycles. The generator avoided such routes on purpose, so no benchmark had noticed. It now has a *tangled* shape.

## Options

Only the last was built. The others were dropped on estimates.

| Option | Why not |
|---|---|
| A backward fixpoint for each target channel, with a bit for each of its sends | Each of about 900 pairs of channel and field walks the same 1,600 sends: 20 to 60 s, again for each edit |
| The same, stopping once every send collides | A field that is forwarded unchanged never collides, and needs the whole walk |
| One graph for all targets, with literals in its nodes | A literal for each sender, such as an event type or a key's prefix, copies the graph for each |
| The same, with a limit for the whole graph | An edit analyzes fewer targets than a cold run, so the two could differ in what reaches the limit |
| One graph, with literals replaced by `FIXED` upstream, and a limit for each target | chosen |

A node is a channel, a key and one value in terms of its fields, and at most two guards. An edge is one send. Three bit sets flow down: the edges that reach a node, the edges that conflict with one of
those, and the literals that `FIXED` can stand for. Two steps collide if the conflicts of each meet the edges of the other. Conflicts come from masks by term, so no two routes are compared, and only the first partner of a
step is looked for. The limit counts the edges upstream of one target, which is the size of a bit set and so does not depend on the other targets in the graph.

## Results

CPU-seconds on a busy machine.

| | Before | After |
|---|---|---|
| The index of 2,600 forwarding handlers and 90 topics, with and without cycles | not run | 2.5 |
| The index of the tangled company: 6,836 nodes, 29,831 edges | not run | 8.5 |
| The index of the ordinary company | 4.8 | 5.2 |
| The index after an edit of the tangled company, mean of 30 | | 2.1; with edges as derived relations 1.1, for 2 s more when cold |

The collisions and hazards of all 2,876 valid test models, and of five generated companies, were the same. On 3,000 random models of six handlers:

- Three lost a collision, all false alarms: guards pinned both senders to one literal.
- 143 gained one, before the fix below. Those that were read are imprecision: a guard that keeps a field from holding a literal does not apply to `FIXED`. Carrying guards in the conflicts would cure it, and multiply the bit sets.
- Executing the models found a wrong proof that both versions had. A sender gives two fields one value, and two subscribers each make another of them an identity. At their topic the keys differ, and further up the routes
  share a step and were skipped. They are now skipped only if the receiver's keys are the same fields. No collision of an execution is missed in those 3,000 models.

Two wrong guesses were in that fix. Comparing a send's own key with a receiver's key made the result depend on the names of fields. Exempting each send from the comparison with itself then missed 16 models, in which a cycle
returns to the send's topic.

## After an edit

An edit that changes a send in a cycle computes the fixpoint downstream again, which is the whole tangled company. Inserting a step before a send counts as such a change, as edges hold step indexes.
That took 2.2 to 4.3 CPU-seconds on a busy machine. Four changes together took it to 0.57 to 0.94, with equal collisions:

- Nodes and arrivals are interned, so the fixpoint hashes no terms.
- Groups of conflicting terms are shared between runs, as supersets.
- The bit sets are joined once for each strongly connected component, in place of a worklist.
- Edges are derived by service.

The cold index rose from 11.8 to 15 s, in single runs under different loads.

## Left

The work still follows the size of the component, and not that of the edit.

The lints' upstream flows were derived again for any edit of a sender, 0.16 s of a mean tangled edit. They now read a summary of the channel's sends, which most edits keep. At scale 0.25 that made no measurable difference, and scale 1 was not measured alone.
