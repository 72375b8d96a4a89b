# A cycle of messages behind a second path was missed

**Found by** a comparison of two searches for `message-cycle` on 2,500 random models, during [the work on the growth of the lints](growth-of-the-lints.md).

**How it showed.** Beside 4,718 forwarders with the hazard, nine had none, although a run of their conditions on concrete messages returns to them without end. Each of those models had the hazard for another forwarder.

**Cause.** The search kept the conditions of only the first path to each message. A later path with weaker conditions was dropped, although only it could continue.

**Fix.** Each message keeps a disjunction of conditions. One that another implies is dropped, and two that differ in one field are merged.

**Test.** `test_cycle_is_found_behind_the_second_path_to_a_message` in `tests/plan/test_lint_reductions.py`.

**Cost.** None measured. No verdict of a test model changed.
