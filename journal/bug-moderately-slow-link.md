# A moderately slow link is never excluded

- **Found by.** A test of the partitioned search in the simulator, by a model.
- **Symptom.** A link of 80,000 bytes a second made a search take 2.2 times as long.
- **Cause.** That link was late toward all five other machines in seven windows in a row. But the others were stalled in only 70 to 85% of their reports,
  and an exclusion needed 80% twice in a row.
- **Fix.** Three late windows in a row suffice at 50%, which is the fraction that a doubled time implies. Healthy workers reach that
  fraction too, so the rule for processors keeps 80%.
- **Measured.** In the simulator, with six rates from 60,000 to 150,000 and three seeds each, the time was over twice that of seed 0 without faults in 6 of 18
  runs, and up to 2.44 times. It now is in 2, at 2.01 and 2.05, both with an exclusion: the detection takes a fixed time, and the search only 4.8 s.
  Twenty seeds without a fault took 0.88 to 1.43 times as long, and excluded no machine. It was not measured on several machines.
- **The fixed time was a wrong guess.** The windows of the late cases showed two faults of the threshold. It was three times the median number of late peers, which
  counted the slow machine itself, so among six machines it often exceeded the five that exist. And where rows span machines, one machine can have links to only two others,
  and never was late toward half of all. The median now omits the suspect, and all of a machine's links suffice.
- **Measured again.** At 60,000 and 80,000 with ten seeds each, over twice the time of seed 0: 6 of 20 runs before, up to 3.16 times, and 1 after, at 2.01. Thirty seeds without a fault excluded no machine.
- **Test.** `test_a_moderately_slow_link_at_most_doubles_the_time` in `tests/cluster/partitioned/test_churn.py`.
