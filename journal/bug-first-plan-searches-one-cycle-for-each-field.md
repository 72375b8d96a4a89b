# A first plan searched one cycle again for each field

**Found by** the benchmark, on an independently written company to which nothing had been tuned (`benchmarks/independent/utility`).

**How it showed.** The first plan took 135 s, so 8,124 checks of the first run ended at the deadline.

**Cause.** A sampling profile of the forks gave about 600 s of samples:

| Part | Seconds |
|---|---|
| `map_field_sources`, with the indexing of its reads | about 100 |
| The index of readers, which no fork uses, and the interning of reads | 70, partly within the first row |
| `message-cycle` | 83 |
| Pickling and collections | 60 |

The graph of fields has only 6,317 nodes, but 641 of them form one cycle, and three further cycles have 164 each. 16,000 searches each walked those cycles, and recorded every field as a read. The planner then indexed all those reads again, serially.

**Fix.** The sources of a cycle of 32 fields or more are one derived relation, and a search ends where it meets one (`lints/field_sources.py`). A fork keeps no index of readers.
`message-cycle` looks routes up by field, and does not evaluate the guards of a hop that has none.

**Result.** The 2,149 hazards of seed 9601 are equal, text included. Side by side on a loaded machine, one run each, a cold plan took 522 CPU-seconds in place of 674, and the planner's own process 95 in place of 117.

**Cost.** An edit that changes which fields feed a channel finds the cycles again, in time linear in that graph.

**Options that lost,** by estimate; none was built.

| Option | Why |
|---|---|
| Forks share their derived relations through a file | An adopted entry depends on others that a killed fork may never deliver. An edit would then miss a query |
| One bitset for each field | The numbering changes with any new field, so each such edit would derive every entry again |
| More forks | Each derives the shared entries again, and the planner decodes all copies |

**What remains.** The plan has 370,000 derived entries, of which 200,000 belong to the split form, and takes 4.3 GiB. Its cost is now spread over many lints.

**Test.** `tests/plan/test_field_sources.py` compares the shared sources with a plain search after each of 150 edits, and counts the reads in a ring of 60 topics.
