# Bug: a new publisher, or the holder of a fact, weakened the checks of another component

- **Found by** a review of the ownership rules, and by an independent test of the service, by models.
- **How it showed.** With the token of `mail`, each of these could turn an unknown of `billing` into a proof.
  - It added a publisher of billing's topic, and declared `ordering: total`.
  - It added a publisher with an ordered outbox, which implies `publish_order: preserved`.
  - It changed a fact that it held for a shared pool or external, such as `concurrency: 8` to 1.
  - It added a publisher that only forwards its input. That removed the hazard of a `null` key, and the race with a webhook. This was also a wrong
    proof without projects: a gateway that republishes a provider's webhook is an ordinary design.
- **Causes.** Ownership followed from publishing, which any component can declare. A holder could change a fact in either direction. Two hazards took
  a publisher in the model as evidence that the topic has no outside sender.
- **Fix.** Only the one declarer of a topic or an external owns its facts: the others have chosen to use its declaration. Any other holder may keep or
  weaken a fact, after presets are expanded, and an implied `publish_order` counts as one. The two hazards ignore publishers.
- **Options.**
  - Keeping the hazards only for publishers that forward outside values: a second publication replaces the value with a literal.
  - Refusing a first publisher that removes a hazard of another component: the same two steps get round it, and it plans two models in a request.
  - Refusing every first publisher of another's topic: a subscriber could no longer be published before its publisher.
  - Freezing the facts of a shared pool: a newcomer could keep its holder from correcting a fact. Weakening is always allowed, and for a stronger
    fact the holder can rename its pool.
- **Wrong guess.** Ignoring publishers was expected to cause many false alarms. The failing hazards of all single-file models in the repository and of
  the generated company (seed 1, scale 1) were the same 281 before and after.
- **Search for more.** In each test model with a hazard, a forwarding sender was added to each channel without one, with equal fields, renamed fields,
  `fresh()` or literals. One hazard vanished, `asks_in_order` in `call_back_before_commit`, where the publisher keeps its own.
- **Costs.** A publisher whose subscribers repeat its topic needs the project's token once for a stronger fact. The honest case and the takeover
  are the same files in the same order, so no rule can tell them apart. A defensive test for `null` in one subscriber makes another's key unknown, even
  if every publisher sends a value.
- **Limit.** A component is trusted about its own operations, and one that starts to use a name takes the facts that the head has for it.
- **Tests.** tests/service/test_ownership.py, and `forwarding_publisher_bug.yaml` in tests/bugs/scenarios/null_key_tested_elsewhere and
  tests/bugs/races/status_set_by_webhook.
