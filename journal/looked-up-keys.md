# Keys that are read from a mapping table

All labels are model-labelled.

## The problem

A webhook often carries a provider's reference, and its handler reads the own identifier from a table. Lints relate rows by the
input fields in their keys, so they saw no relation. Only 20 of 2,665 test models wrote under such a key. A rewrite put a
mapping before every table of the faulty models: 221 of their 1,125 faulty obligations were then proven, in about 70 families.

## Options

| Option | Result |
|---|---|
| Repair each lint | Not tried: too many, and the next lint would have the same gap |
| Unknown for every write under a looked-up key | It finds all 221, but no declaration could then prove "read the order, update its stock" |
| Resolve the keys in the normal form | Not tried: it loses the hazards of two references to one row, and that form also feeds proofs |
| Run each query again on resolved services, and add its hazards | 42 remain, of which a lint had caught 6 |

The last was chosen. A one-to-one mapping is one case of the model, and added hazards cannot give a proof. A query is repeated only if it
has read the steps of an operation with such a key, in any service, so the trigger needs no further reads.

Derived relations were a wrong guess twice. Computed inside the query, they count against its limit on work, once for each reader.
Taken from the unresolved model, they left 54. They are now memoized under a key of their own.

In the company of 2,600 operations, 100 have such a key. No failing hazard was added. The cold planner took 11.6 CPU-seconds without
the second run and 10.7 with it, which is noise; work in forks was not measured.

## Checks behind a mapping table

With the lints reading a resolved form, 40 faulty models were still proven behind a mapping table, most by a search or a rule. Scenarios and monitors also relate statements by their key expressions:
a reset guard, a number that is read back, a shared inbox.

| Option | Result |
|---|---|
| Teach each of them that a looked-up key is a function of its row's key | not built: a dozen analyses in three engines, and the next one would miss it again |
| Answer unknown for any looked-up key | not built: a third of the wide handlers of the generated company have one |
| **A premise that the same goal holds for the resolved service** | closes 33 of the 40, and changes no labelled verdict of the tests. Two more needed the resolved receivers of a shared message |

The premise only adds a check, so it cannot give a proof. Its counterexample is of other steps than the model's, so the obligation is unknown. It doubles the checks of such an operation:
for 35 wide handlers of four small companies, 127 CPU-seconds became 248, and no verdict changed. It is also checked if the goal itself is not proven, which could be spared.

## The last lints

Cycles of messages needed the resolved publishes in the index, and a sum needed a resolved prefix. A chain of look-ups ends at a row of a table that
the service updates: resolving through it erased the value that a hold carries to its capture.

A second rewrite inserted each entry before its read, for tables that start empty: 11 of 713 faulty obligations were proven. Three were read and found wrong. In two, the
insert looked like an inbox or a claim, so the resolved form now omits the statements on a mapping whose reads have no other use. In the other eight, the lock
of that insert probably prevents the race; only two were read. They are now unknown too.

With all parts, none of 1,132 faulty obligations is proven after `add_mapping_tables`, and on half of the correct models none of 405 proofs was lost.
Two models that were then written on purpose were still proven, which no rewrite had shown. One gets its key from a `bookkeeping` call, whose sent fields now stand for it.
The other has a mapping key of two parts beside a direct key, and its last part now stands for both.

## Keys that a call returns

Leaving the results of other calls unresolved was a wrong guess about their weight. Two further rewrites take each key from a `by_key` provider, or from a `read_only`
directory. They ran on the models whose fault only an unknown shows, sampled by name.

| State | Faulty obligations proven, with the provider |
|---|---|
| Before | 50 of 157, on a sixth of the models. At least 30 with the directory, in a run that was stopped |
| A result stands for the key of its call, or for the fields that it sends | 5 of 157; 12 of 443 on half of the models |
| The resolved form also omits a call that only gives keys | none of those 12, and none of the 8 that the directory had left |

In the 12, the call itself hid the fault: a query seemed to do work, or a missed update seemed to have a reaction.

A call of a `none` external returns a new value each time, so resolving it is no case of the model: two shipments of one order would meet in one row of labels. A service's profile
lacks its externals, and a dependency on them would repeat more work for an edit. So a keyless call stays unresolved if the operation inserts a row under its result, without `on_conflict`. Exempting every insert was a wrong guess: a test from the user documents found an inbox under a directory's answer proven.

No labelled verdict changed, and half a generated company has 46 resolved operations before and after. Arithmetic on a stored value, such as `head.version + 1`, stays unresolved on purpose:
it draws a new number, and resolving it would make each second append conflict.

A lost update on the row of a charge's *customer* was still proven, since two applied calls are assumed to return different values. A new value cannot name an existing row, so a
member under which the operation inserts nothing is now also checked as equal in two calls. An inbox under such a member has the very steps of a correct one under the charge's
identifier. It stays proven, with the assumption `distinct-results`: only a declaration on the external could tell them apart, and none was added.

A wide goal with findings paid for them twice. Its resolved check now [stops at the first violation](time-of-the-workers.md).
