# Double route variants

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a double route whose messages each have a field of their own, or of which one is a local write.
- **Cause.** `double_routes.py` required one payload to be a subset of the other, and paired only publishes and calls.
- **Fix.** Two sends are compared unless their payloads are disjoint. An increment by a field is also compared with the work of each send of its operation.
- **Cost.** Three generated operations gained a hazard: one in the company of seed 4217, and two in `tests/bugs/no_answer/continuation_blocks_every_run`. Each does add one amount to one cell twice, since the generator chooses topics at random. No other correct model gained one.
- **Limit**, from the code. A local insert is not compared.
- **Test.** `tests/bugs/dependencies/double_route_variants`.
