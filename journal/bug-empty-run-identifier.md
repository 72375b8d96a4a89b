# `pull --run ''` printed a traceback

- **Found by.** An independent test of the clients, by a model.
- **Symptom.** A `TypeError` and exit code 4, as from an unset variable in a script.
- **Cause.** An empty `--run` counted as absent, so the command asked for the project `None`.
- **Fix.** The client refuses an empty identifier for every command, with exit code 2.
- **Test.** `tests/service/test_commands.py::test_mistakes_get_a_clear_message`
