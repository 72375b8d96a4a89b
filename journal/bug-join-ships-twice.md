# Join ships twice

- Found by an independent test of the checker, by a model.
- Symptom: Two handlers each set a flag, and ship under a key of their own if the other flag is set. A redelivery of the first shipped again, and idempotency was proven.
- Cause: A total omits the work of peers, so it equalled that of the baseline in which the peer runs first.
- Fix: The solver looks for a repeat after which both operations have done work on one target, although they do in neither serial order. A first selection of candidates asked 660 queries for 1,020 obligations of the generated company. Requiring that the peer tests a cell which the operation can write without its own step left 178. Two halves that use different providers stayed proven at first. Steps on two targets are now paired too, if each tests a cell that the other operation writes, and either serial order explains them if it has both pieces of work, from whichever input. In 7,704 obligations of the tests, the example and three companies at scale 0.1, that changed the bug itself and one obligation without an expectation (`waitlist_after_final_miss`).
- Cost: The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/join_ships_twice`.
