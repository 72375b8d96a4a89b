# `conform` reads against allowlists

## Problem

Three independent tests in a row found drifts that exited with 0: 18 cases, then 19 of 47, then about 60. Each repair had added a pattern.
The cause was in the shape of both readers. The schema reader searched a definition for the phrases that it knew, and skipped the tokens between them.
The trace reader took from a parsed statement the parts that it compared, and dropped the rest. So each unknown option, clause or function passed.

## Options

| Option | Result |
|---|---|
| One more pattern for each find | Tried twice. The next test found more than the last. |
| Apply the migrations to a real database | Exact, but `conform` then needs a server of the right version with its extensions. A dump already gives users that. Not built. |
| Parse schemas with sqlglot too | It returns many statements of a dump as opaque commands ([conformance.md](conformance.md)). Not tried again. |
| Report every unknown token as a statement that was not understood | A vendor's option on an unrelated table would fail the run. |
| **Consume only known tokens, and record the first other one on its table, column or index** | Chosen. It is reported only for a table of the model, and goes when its column or index is dropped. |

## Design

- Schemas: modifiers, options of tables, columns and indexes, settings, commands of psql and called functions each have a list. Code is tokenized, and never searched with a pattern.
- Traces: a statement's clauses, functions and settings have lists. Each conjunct of a condition becomes a `Test`, and each value an `Operand`, with a kind for "another form".
- A difference that is certain is a mismatch. One that may be only a spelling is unverified (`clause`, `amount`, `option`), so that `accept` settles it and the attempt is still matched.
- Literals with digits are removed from a query for the sake of the parser's cache. They are now kept beside it as parameters, so an interpolated key is compared too.

## Measurements

Random migrations on PostgreSQL 15 and MySQL 9 are compared with the definitions that the database then shows (`test_real_migrations.py`).
The first 200 to 300 seeds of each found six faults that no reading had: the default name of an index with a repeated column, a domain's `NOT NULL` after a change of type, a copy
that took the table's later collation, and three of the order of actions within one `ALTER TABLE`. The reader had applied actions in their written order, which neither database does.
800 further seeds on each then found one more each: a copied index is named after its column's first name, and MySQL can have a check and an index of one name. 13 of those 1,600 histories ended as unverified.

## Left

- A guard in the code, and an amount that the code computes from a row: no span has the values of a row. Recording them would put users' data into traces, since digests cannot be added or ordered.
- A key whose value no span has is not compared. Making that unverified would fail every user of stock instrumentation, so the summary counts those keys.
- A relay without spans cannot be required, since change data capture has none.
- Under `INSERT IGNORE`, MySQL truncates a long key. The model has no lengths.
