# A poller with more stages than inputs

- **Found by** a review of the documents, by a model.
- **Symptom.** A retry after a job of eight stages had deleted its row was proven idempotent.
- **Cause.** At most `bounds.inputs` inputs of a poller arise for each write that feeds it. One write advanced all stages, so no execution reached the last.
- **Fix.** The sequence of such a reset counts one input for each stage, and is then too long for a search, so the answer is unknown. A capacity of twice the stages was tried: that search had no result after 90 s.
- **Test.** `tests/bugs/scenarios/poller_stages_beyond_capacity`.
