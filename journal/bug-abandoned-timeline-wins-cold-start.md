# An abandoned timeline wins a cold start

- **Found by.** An independent test under load and faults, by a model.
- **Symptom.** Two interrupted cold starts left A alone on timeline 4. While its disk was away, the others
  confirmed runs on timeline 3. A's disk returned, won the next cold start, and the runs got 404.
- **Cause.** A timeline's number counted although only one disk knew it.
- **Fix.** Before a promotion, a node records its timeline in `lineage.json`. Until a second node of that
  generation has the new one, the disk ranks as the end of the old one, and it clones if it loses.
  Skipping numbers with dummy history files was rejected, since PostgreSQL tries to follow them.
- **Cost.** Such a node clones the leader instead of rewinding.
- **Test.** `test_disk_on_an_abandoned_timeline_is_not_the_newest` in `tests/store/test_cold_start.py`
