# The slowest answers under faults

The target is 15 s with any one node dead, paused or cut off. [`stalls-under-faults.py`](stalls-under-faults.py) sends 5 small runs/s to two servers on the replicated store.
Each figure is the slowest of 110 answers in one run, at a load average of 50 to 65 on 32 cores. Large models were not measured.

| Fault | Before | After |
|---|---|---|
| A planner is paused | 23.3 | 4.2 |
| The leader is paused | 15.8, 16.4 | 11.3, 12.4 |
| The leader is killed | | 7.3 |
| A server is paused | 6.3 | unchanged |
| A server is cut from the store | 5.4 | unchanged |

**The planner** was killed after 20 s without CPU time, and its run then counted as the cause of a crash, which costs a cold planner. A process in the state *stopped* is not slow, and no run has stopped it.
It now gets 2 s, and its runs go to a warm planner. One that is blocked otherwise gets 10 s.

**The leader.** A paused node accepts connections, so every request to it lasts its whole timeout. From the logs of one run:

| Seconds | Step | Change |
|---|---|---|
| 3.4 | the first pass of each standby times out, on etcd and on the status | |
| 4.3 | the suspicion lasts 4 s | |
| 2.2 | the next pass waits for the leader again, before it sees that the other standby agrees | it asks that standby at once |
| 2.1 | Patroni asks the old leader | 0.5 s. The vote and the fences make the election safe, not this request |
| 4 | servers try the old leader in each round of connections, and clients obey `Retry-After` | |

Counting the first timeout toward the suspicion would gain 2 s more. It was left, since a starved leader would then be deposed after two missed replies.
