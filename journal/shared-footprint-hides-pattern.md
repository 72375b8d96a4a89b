# A fault was proven while an equal operation of another load was in use

- **Found by:** the metamorphic test of rewritten models, which a model wrote.
- **How it showed:** `charge_then_ignored_insert_bug` and `other_key_in_branch_bug` were proven by a rule if the process still held a plan
  of an earlier load of the same operation.
- **Cause:** equal operations share one `Footprint`, which has the step objects of the first. Guards took a step from the footprint,
  compared it by identity with the steps of their own operation, and found none.
- **Fix:** `intern_steps` gives each profile and each checked slice the step objects of its footprints.
- **Test:** `tests/plan/test_shared_footprints.py`.
