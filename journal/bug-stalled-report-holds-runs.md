# A stalled report of a large model held the other runs of its planner

- **Found by** a reading of the limits on planners, by a model.
- **Symptom.** A run that only waited for its checks got no report while another run of its planner looped, until the limit on one step of a large model, about two minutes.
- **Cause.** That limit is generous because the only warm planner must survive the report of an empty cache. A run that is slow in planning leaves the pool after 2 s, but one that is slow later did not.
- **Fix.** With a template, a warm planner that holds several runs leaves the pool after a step of 20 s. Each run starts again on a fork of its own. They planned for seconds at most, or they would have left before.
- **Cost.** A legitimate step of over 20 s beside another run is repeated.
- **Test.** `test_looping_report_of_a_large_model_holds_no_run_of_its_planner` in `tests/service/test_enforced_limits.py`.
