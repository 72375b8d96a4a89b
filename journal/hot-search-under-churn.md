# 10^10 states on 1,000 workers, with a death every 3 s and a slow machine

## Questions for many machines

One machine has no tunnels, no three-hop routes and too few cores for 25 rows. So:

1. On 32 machines of 8 cores, through `submit`: where does the time go without faults, and what does each death cost?
2. On 125: does the job end within 120 s, with the count and digest of the run without faults?
