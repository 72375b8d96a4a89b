# Bug: the listing, the status and the pages contradicted the command

- **Found by** independent tests of the service and of the web report.
- **How it showed.** A listing passed a run with an invalid base. One request during an outage fixed the head's unknown verdicts for the day. The address that `submit --allow-weakened` printed showed a regression. The map had no notice of a pending component, and no failed rollout.
  The page of a flow's proof had the bounds of one service, and that of a lint no step. A link to an accepted finding opened a disproven one, a step of the old release had the edit's path, and Left and Right did nothing after Enter.
- **Cause.** Each view had its own subset of what the command knows. The status checked a head again under one idempotency key a day.
- **Fix.** The page takes `allow_weakened` from its address, and treats another base as the command does. The listing needs a review for an invalid base. An unfinished head is checked again after each long run, and once an hour. The rest are repairs of the scripts.
- **Later.** The listing showed a run as failed although its job had passed `--allow-weakened`. A label from `submit` would not reach the documented jobs, which give that option to `report`, so the listing now says `weakened` if nothing else fails.
  With an invalid base, JUnit, SARIF and JSON had no failure beside exit code 3, as an independent test of the gate found: they now have an item for it. A violated `final_state` of a table names the table's line.
  In JSON, that item is in `comparison`, with each failing obligation as new: a member of its own left the documented `jq` filter without output.
  The served page did not know that the base was invalid, and dropped the policy for another base, so it showed no regression where the command exited with 3.
  Text and SARIF gave a step of the old release the base's line in the edit's file, and now say that it is in the base.
- **Tests.** tests/service/test_views_agree.py, and tests/report/test_web_details.py, in Chromium.
