# A caller waited for its own serial member

- **Found by** an independent test of the checker, by a model.
- **Symptom.** A caller and a callee on one serial member were proven recoverable, although no call can finish.
- **Cause.** The premises on callees covered locks, but not members.
- **Fix.** The linker reports `contradictory-facts` if every path waits, also through other callees, for the caller's own serial member. A premise was rejected, since deleting the facts would turn its unknown into a proof.
- **Cost.** Each load passes once over the facts. A call on only some paths is still assumed to start.
- **Test.** `tests/bugs/runtime/callee_on_callers_member`.
