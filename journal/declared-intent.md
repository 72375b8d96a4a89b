# Declared intent: `once_per` and flows

## The problem

Two calls of a provider under two keys are a double charge in one design and two intended payments in another. Every earlier
release guessed which, by patterns, and each review found faulty designs that they missed. So the model now says it, and a model
that does not is unknown.

## Where the declarations live

| Option | Result |
|---|---|
| Members of `External`, `Message` and the steps | Rejected. Each would be a feature, so every layer steps aside, or would have to be stripped from each slice. A `counts` would change cache keys. |
| `Model.intent` and `Service.counts`, by step index | Chosen. No slice can see them. Normalization keeps indexes. The hash has them only if a file uses one. |

`fresh()` in a `counts` must not renumber the sites of the steps, so the compiler restores that counter. Counts were first a mapping
by step index; the canonical encoding accepts only string keys, so they are a tuple.

`once_per: step` on a `read_only` external was first an error. A test that only changed `idempotency` to `read_only` then had an
invalid model, and so would such a pull request. Only names are an error now.

## The rule

Each part of a key gets the set of terms that it equals: a literal, the position of a name, or an operator on those. Two calls whose
values can be equal need a common term in each part. Calls with different literals for a name are never compared, so a charge and a
refund can have keys of different lengths.

- **Identity.** The first version proved only keys that are made of the names. `coarse_key_bug`, whose key is a customer and whose name
  is the input's identity, must be proven too. Another field now counts if the names include the identity. That needs the premise
  `keeps_identity`. Where a sender needs a search for it, the rule steps aside: using the outcomes that a run happens to have would make
  the verdict depend on `--select`.
- **Null.** A `null` key is no key. The types alone reject a guarded `optional` field and each column of a poller, so the rule uses the
  abstract interpretation of sent values, and the static premises `sends_value` and `returns_value`.
- **Retention.** The planned condition was that no retention can end within a retry window. That is unsound: two messages with
  different identities and one order can be a week apart, each within its own window. The rule also needs one calling operation, no
  poller, and names that include the identity, with the premise `retries_within`.
- **`--no-rules`** still applies it, as nothing else could decide it, and the starter model would exit 3.

## Incremental planning

A service's plan is a new object whenever anything that it reads differs. A verdict records the services, channels, externals and
flows that it has read, and is kept unless a changed plan takes part in one. On the generated company with every declaration removed
(1,232 calls, seed 1, a loaded machine), deciding took 0.26 to 0.28 CPU-seconds from nothing, and a mean of 13 ms for each of 60
edits, against 1.2 s of planning. That is the worst case for a question, since each edit of a caller lists all calls of its externals again.

An obligation's identifier has no `.`, so it is its own "service" for chunks and excerpts. Neither needed a change.

## The gate

The findings of a question are paired by step, and not by the general comparison of issues, which counts findings by target.

| What makes a call new | Result |
|---|---|
| The number of calls grows | Rejected. A pull request that changes the key from the order to the request would pass, and that is the very fault that only intent shows. |
| No call of the base has its key, after renames, in any operation | Chosen, with one exception: a key that replaces an absent or a generated one is a repair. |
| Also a new sender of the calling operation | Not built. Each new publisher of a busy topic would fail. So a watchdog that resends through an existing call passes while the external is undeclared, which is a known issue. |

Of about 4,760 existing tests, 94 failed for the new obligation. All but those with a base of an earlier release got `once_per: step`. Such
a base has no question at all, so there only an operation with more calls than before is new.

A higher bound and a removed `accept` are no weakenings, although they change a flow: both only demand more. A closed root counts only
for an obligation that no rule proves, or every first publisher of a topic would need a review. While such an obligation is unknown,
its digest covers every operation on the way to its steps, so an edit there fails, as for any other check that could not finish.
