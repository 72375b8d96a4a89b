# A flow was proven although another service takes a provider key

- **Found by** an audit of loosened tests. After a failing seed, the random models that test the cut had been changed so that no two services send one provider key.
- **How it showed.** A handler sends a receipt under the order's key, and then charges. Another service sends that key with other values, so the provider refuses the receipt for good, and the charge never runs.
  The flow "each order is charged" was proven, under the assumption `distinct-provider-keys`, which the model's own steps contradict. The operations' `recoverability` was unknown.
- **Cause.** The cut compares the key of an uncounted call only with those of its own service.
- **Fix.** A proof of a `final_state` depends on the lint `separates_keys` of each operation of the cut and of its callees, if the provider can refuse the call.
  The callees are needed because the cut removes a callee that cannot fail within its own service. The first version of the fix missed that.
- **Rejected.** Keeping the calls of all services in the cut. Each user of a shared provider whose key has no literal would join every flow, and 48 operations are the limit.
- **What the tests still omit.** The random models keep distinct keys, since they compare slices, and the dependency is added to the verdict.
  The long mode of the pipeline now has one seed in each test, so a model at a limit no longer skips the rest of its batch; `test_unfiltered_models.py` compares such models at smaller bounds.
- **Cost.** One walk over the callees of a cut.
- **Tests.** `tests/intent/flows/regressions/other_*_takes_*`.
