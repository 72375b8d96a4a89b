# Deleting a fact turned an unknown into a disproof

- **Found by** the long mode of `test_unfiltered_models.py`, with seed 12000163 on 9bff5e5.
- **Symptom.** A subscriber that publishes to its own topic was unknown for `ordering` with `early_inputs: excluded`, and disproven without it.
- **Cause.** With that fact, a counterexample is doubted if a message arrives before the topic's only publisher has sent it. Here that publisher
  was the subscriber itself, whose first message can only come from outside the model.
- **Fix.** That doubt no longer applies to an operation's own topic.
- **Left.** A doubt judges only the first counterexample of a finding, and facts can change which one is first. No seed has shown that.
  It can only exchange unknown and disproven.
- **Test.** `tests/bugs/scenarios/fact_removal_disproves/own_publisher_bug.yaml`, which is unknown on 9bff5e5.
