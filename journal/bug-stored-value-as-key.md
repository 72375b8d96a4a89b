# A stored value, or a forwarded one, was assumed to differ from every other key

- **Found by** the journal's own lists of limits, and confirmed with new models, by a model.
- **Symptom.** A refund reads a payment's identifier from a row, or gets it from an external or a callee, and sends it as the provider key of the capture. Two pollers send the numbers of their rows as keys, or as the identity of one topic. A service forwards one order's identifier into two fields that a subscriber declares with different namespaces. Each lost a call, and was proven beside `distinct-provider-keys`, `distinct-identities` or `distinct-namespaces`.
- **Cause.** Only two fields could meet in a key. A cell could not, because no declaration could have kept it apart. Within one service, the comparison of routes left all outside inputs to the local origins, which trust the namespace of the last channel.
- **Fix.** The lint `stored-key` takes a column that no step assigns, and a result that its call does not generate, for a field. The routes no longer separate the tables of two pollers, and compare forwarded inputs within a service too.
- **New declaration.** A column can have a `namespace`. Without it, two tables of UUIDs could be proven only with a prefix that the code does not send, and the gate takes a new prefix for a change of the key.
- **Options.** Making such a cell a field in `KeyAnalysis` would change the peers of slices and what a search may disprove; a lint only withdraws proofs. Letting a namespace on the field alone settle the question would prove the faulty refund under a true declaration.
- **Wrong guess.** The first version asked about any two sends with a variable value. That cost three correct models: a sweeper that repeats the call of its row, and two that send their key again in `values`.
- **Cost.** None of 1,223 wholly proven test models. The company at `--scale 0.25 --flows` (seed 5301) keeps its 2,033 proofs, and the retailer its 7,187. A cold run took 37.6 against 36.3 CPU-seconds, and 290 against 286, in one run each on a loaded machine.
- **Left.** A result that an external only looks up has no namespace, so its key needs a literal. A generated value that returns from outside as a field is still assumed to differ from itself, unless the routes show it.
- **Tests.** `tests/bugs/lost_work/stored_value_as_provider_key`, `tests/bugs/lost_work/namespace_of_forwarded_field`.
