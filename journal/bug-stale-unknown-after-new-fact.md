# Stale unknown after new fact

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A warm cache kept an unknown after the fact that proves the obligation was added.
- **Cause.** A proof that consumed a routing key carried over, with its failing premise.
- **Fix.** A proof does not carry over if its routing facts add a premise.
- **Cost.** Such checks run again after each edit of a fact.
- **Test.** `tests/pipeline/test_carried_results.py`
