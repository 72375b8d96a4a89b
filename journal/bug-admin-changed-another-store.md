# `admin` merged a log into another store

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** `list-tokens` on a staging copy, with production's directory, stopped production and gave it staging's tokens. After a fresh start, the default log of `admin` stopped the new store and revived old tokens.
- **Cause.** Each command synchronized its directory with any store that had its identity, or no runs.
- **Fix.** `status` and `list-tokens` only read. Other commands refuse a server's log unless a server has used it with this store, and set their own log of another store aside.
- **Cost.** `admin` no longer fills an empty store from a server's log; a server does.
- **Test.** `tests/service/test_operator_procedures.py`
