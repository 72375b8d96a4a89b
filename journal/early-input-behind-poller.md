# An early input was dropped behind a poller

- **Found by.** Independent tests of the verdicts, by a model.
- **Symptom.** A subscriber stored a payment as a job, and the worker ended it although the order had no row. The same held if a worker created the row, or if a poller's call overtook a message.
- **Cause.** Only subscribers and their callees were tested for early inputs, and only against writers that are no pollers.
- **Fix.** `iter_early_jobs` judges the poller before and after each awaited write. A poller's insert can be overtaken. A chain of callers passes a stored job, and starts at a caller whose row was announced by a message.
- **Test.** `tests/bugs/lost_work/early_input_behind_poller`. The earlier code proves the new faulty models.
