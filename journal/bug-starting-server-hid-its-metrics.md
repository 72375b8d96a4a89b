# A server that started into a loss hid its metrics

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** `/metrics` answered 503, so the documented alert on `data_lost` never fired.
- **Cause.** Every route waited for the start.
- **Fix.** That route does not.
- **Cost.** None.
- **Test.** `tests/service/test_failovers.py`
