# `conform` skips the parts of a schema that it does not know

- **Found by.** A reading of the parser, random migrations on real databases, and an independent test of the connectors.
- **Symptom.** Exit 0 for a generated key column, a cascade into an inbox, a TTL, an operator class, a foreign table, an event trigger, a cycling sequence, `NVARCHAR`, a trigger on a view or with dynamic SQL, a migration that empties an inbox, MySQL's schema read as PostgreSQL beside its traces, a JSON changelog, a linked directory, and a misnamed file that Flyway never applies. A trigger with the name of an index hid that the index was dropped.
- **Cause.** Definitions were searched for known phrases, and code for a pattern of DDL. All named objects of a table shared one namespace.
- **Fix.** [Allowlists](conform-allowlists.md), a namespace for each kind of object, and the databases' own order of actions. A JSON Schema's `number`, `object`, alternatives and `nullable` beside `$ref` are compared too.
- **Cost.** A cascade into a modelled table, and a lone `date` or `numeric` key, need an `accept`.
- **Test.** `tests/conformance/test_schema_drifts.py`, `tests/conformance/test_real_migrations.py`
