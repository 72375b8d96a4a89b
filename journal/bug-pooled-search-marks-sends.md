# The pooled search marked sends and branches beyond the bounds

- **Found by** an independent review of the speed work, by a model: 5 of 2,421 random flows went from `low_bounds` to proven.
- **Cause.** The pooled search has any number of faults. Walks of the exact search confirmed only its counted steps, although a proof also
  needs each send and each test of a counter to be reached, and derives further lists from them. A list with fewer than two faults also lost a mark that
  its walks had missed, and no later leaf of the task looked for it again.
- **Fix.** `semantics/properties/needed_marks.py` lists the marks that a proof reads, and no engine reports another. The walks confirm each of them.
  After any miss the exact search decides the leaf, so the marks equal those of the exact search. Searches for witnesses, and of longer lists, report no
  marks and need no walks.

| Option | Result |
|---|---|
| Confirm every step and branch | Not built: each miss of an irrelevant branch would cost an exact search |
| Report unconfirmed marks, and let the checker search only the lists where they matter | Not built, as the next option cost so little |
| The exact search after any miss | **Chosen** |

A list of several roots has fewer faults, so its walks miss what needs two, and its exact search can take a minute. So the single roots are searched first, and a longer
list does not confirm their marks again.

- **Cost.** The 72 searched flows of three companies took 21.8 CPU-seconds before and 22.3 after, in one run each, with equal verdicts.
- **Tests.** `send_beyond_fault_bound.yaml`, and `test_long_sagas.py`, which now requires equal marks.
