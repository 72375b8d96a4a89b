# A contradicted fact, an unlisted fact and misleading advice

Independent tests, by a model, found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A flow was proven although its direct publish overtakes its outbox | `publish_order: preserved` was trusted | The may semantics ignores it if one service has an outbox and another source. Doing so for any two sources made two services with separate keys unprovable | `direct_publish_overtakes_outbox_bug` |
| A proof needed `lock_wait` of a callee outside the cut, did not list it, and passed `audit` | The planner read the fact, and the audit planned the whole model again | The slice holds the fact. The audit also plans with only the listed facts | `tests/intent/test_advice.py` |
| The report offered `once_per: event_id`, which proves a double charge | It ranked the existing key first | It names a field only if no other can be the entity, and asks again if `once_per` names a field of the namespace `messages` | the same |
| A counterexample showed `null` for written values, and two names for one order | The cut replaces unused values by `null`. Inputs got their names before the step that generates the value | It omits those values, and names the inputs of later operations after the steps | `tests/intent/test_flows.py` |

The audit plans once for all selected proofs, with the union of their facts, because one plan of the generated company takes about a minute.
`tests/differential/test_labelled_flows.py` deletes each fact of each labelled flow on its own.
