# Deleting a fact turned an unknown into a disproof

- **Found by** the long mode of `test_unfiltered_models.py`: seed 12000163 on 9bff5e5, and 423013000011 at smaller bounds on 756c1b9.
- **Symptom.** A subscriber was unknown with `early_inputs: excluded`, and disproven without it. So was the correct design
  `job_before_its_publish.yaml`.
- **Cause.** A counterexample is doubted if a message arrives before the topic's only publisher has sent it. That needed the declared fact,
  although a counterexample must hold under the strictest value of an absent one.
- **Fix.** The doubt applies unless `early_inputs` is `possible`. It does not apply to a subscriber that is its own only publisher, as in the
  first seed, because its first message can only come from outside the model.
- **Wrong guess.** That exception was the first fix. It passed the first seed and left the cause.
- **Cost.** Such a counterexample is unknown until the subscriber declares `early_inputs: possible`, which its reason says.
- **Left.** A doubt judges only the first counterexample of a finding, and facts can change which one is first. Seed 14000773 shows that
  for a callee's table, and is an expected failure. It can only exchange unknown and disproven. A fix needs a search for an undoubted trace, and was not tried.
- **Tests.** `without_fact.yaml` in `tests/bugs/false_alarms/false_alarm_job_before_publish`, and `own_publisher_bug.yaml` in
  `tests/bugs/scenarios/fact_removal_disproves`. Both fail on 9bff5e5.
