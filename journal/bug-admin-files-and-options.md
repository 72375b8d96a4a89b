# Three faults of `admin`

- **Found by.** An independent test of the operator's tools, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A backup left its temporary file after SIGTERM | the default handler runs no cleanup | SIGTERM acts as Ctrl-C |
| A restore from a pipe failed | it reads the file twice | a temporary copy |
| `--store` was ignored beside `--data-dir` | the option could not be told from its variable | they exclude each other |

- **Test.** `tests/service/test_admin.py`
