# A third pending component blocks a pair

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** Two components that need each other stayed pending, because a third had a conflicting
  copy of a topic, and a later name.
- **Cause.** Of the components in a conflict, the first by name was left out.
- **Fix.** One whose absence leaves no error is left out first. In random histories of 14
  publications, a valid subset stayed pending in 9 of 1,410 before, and in 2 of 1,453 afterwards. The
  exact answer needs every subset, and each costs a load of the model.
- **Test.** `test_third_component_in_a_conflict_keeps_no_valid_pair_out` in `tests/service/test_projects.py`
