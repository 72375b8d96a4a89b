# Tying a model to its code: `import` and `conform`

All labels of drifts are model-labelled, and whoever built a check also seeded its drifts, so the counts show what can be seen, not a rate in the field.

## The problem

A payment service, modelled as the cookbook suggests, is proven. Its real unique index also holds the status that its relay changes, so the code can debit twice.
No command read the SQL. And nobody will write 2,600 handlers from nothing.

## The prototype

It ran on cosmicpython/code and brandur/rocket-rides-atomic, on PostgreSQL 15 and Redis, with 12 seeded drifts.

| Drifts caught | Ordinary tests | With duplicates and faults |
|---|---|---|
| Stock spans | 5 | 7 |
| With spans for boundaries, topics and keys | 8 | 11 |

A first model failed on 48 of 99 attempts, for three real mistakes, of which one gave a wrong proof. On unchanged code 26 of 464 attempts alarmed:
22 for an unlock after an error, and 4 for a loop. Its drafts had 67 and 79 TODOs, and its merge by prefix repeated the provider call on each branch.
Hence exit code 3 for missing evidence, the helper for Python, locks and loops in the graph, and another merge.

## Decisions

**Declared nodes, not the compiled model.** The compiled steps have typed expressions and inlined procedures. But they also have what no source shows:
loops unrolled to `bounds.items`, a table for each unique index, a consumer of dead letters merged into its source. Undoing each lowering would repeat it.
The loader therefore only validates. The price is a second inliner of 120 lines, and conditions parsed with `ast`.

**sqlglot for queries, a reader of tokens for DDL.** Of 24 forms of DDL that dumps and migrations use, sqlglot 30.44 fell back to an opaque command or failed on 8,
among them `RENAME TABLE`, `RENAME CONSTRAINT`, `UNIQUE USING INDEX`, `NULLS NOT DISTINCT` and `ADD GENERATED ... AS IDENTITY`. A dump also has psql commands, `COPY` data and `DELIMITER`,
which need a tokenizer before any parser. pglast has PostgreSQL's own grammar, but not MySQL's. Replaying in a real database needs a server in each job.
The test is differential: a history of migrations, and `pg_dump` or `mysqldump` of the database that it built, must give one catalog. Its first run found two faults:
an index of a materialized view, and a PostgreSQL column named `key`.

**No library for AsyncAPI or OTLP.** Findings need the line of each property, which the model's own YAML composer has and a resolver of plain dictionaries loses.
OTLP JSON is a few msgspec structs.

**Transactions as phases, not as events.** The prototype matched BEGIN and COMMIT one to one. That rejects a driver's transaction around one statement, and an ORM's early BEGIN.
Now the model's commit is silent, and a state records which side has ended first. A split transaction is `COMMITTED` at a further step, and a publish before the commit is `COMMIT_DUE`.

**A further plain read is not always harmless.** That was a wrong guess, taken over from the prototype. Under MySQL's REPEATABLE READ, one before `FOR UPDATE` takes the snapshot,
and the read that the lock should protect is stale. In PostgreSQL, so does `pg_advisory_lock` inside the transaction. A state now records whether a step lies between the two snapshots.
Tolerated reads also hid the cause: a dropped `FOR UPDATE` was reported at the next write, as "can only read accounts". The explanation now looks back for the read that nearly matched.

**Empty branches need evidence.** With steps alone, code that has lost a guard covers the whole model. Requiring an attempt that skips the guarded steps makes that drift unverified.
A failed attempt counts only up to its last step, or it would cover every branch after it. Row counts go further: they decide `exists()` and the `as` of a write, so an ignored duplicate is a mismatch.

**Keys by equality.** Comparing a key with the model's expression needs its format, such as `charge-{id}`, and real values in traces. Instead, equal inputs must give equal keys,
and with recorded fields, different ones different keys. That works on digests, and catches a random key and a key of the wrong field.

**A TODO is a YAML tag.** The bare word `TODO` is a valid literal, so a draft with `values: {amount: TODO}` could load. The composer rejects `!TODO` wherever it stands.

**Merging at a shared step.** Paths are joined at the first step that all of them have, and transactions by their first statement. The example's draft has each of its 11 effects once, with 31 TODOs.
For 25 random sets of attempts, each attempt is a path of its own draft.

## Results

The example has 18 seeded drifts: 15 mismatches, 1 unverified, and 2 changes of values that no trace shows. The unchanged service has no finding.

| Spans | Wall time, one loaded core | Memory |
|---|---|---|
| 100,000 | 3.0 s | 141 MB |
| 100,000, with distinct literals in the SQL | 3.0 s | 129 MB |
| 1,000,000 | 27 s | 1.0 GB |

Literals are replaced before the cache of parsed queries, so the second row costs no more. Decoding the JSON takes 0.3 s of each 100,000 spans, which is the floor on one core;
the rest is Python for each span. It was left there, as no pull request waits for a million spans.

One attempt of 100,000 spans takes 6.6 s. A MySQL dump of 57 MB, with 2,000 tables and their rows, takes 7.3 s: one regular expression skips the rows.

About 15,000 random mutations of scripts, documents, spans and queries found one crash, for a `DELETE` without a table.

## Not done

- The Collector itself was not run. The tests use the OTLP JSON file exporter of OpenTelemetry's Python SDK, and build the Collector's line and zstd framing from its documentation.
- Flyway was not run: its input is the files, and the tests cover their naming. The fixture of `mysqldump` is a recording.
- An ORM that reorders writes at its flush needs the model in that order.
- Coverage is not shown beside each proof of `check`.
