# The cost of `submit` and `report`

## The problem

A pull request waits from the start of `submit --base` to its exit. Of a p50 of 0.37 to 0.71 s, the
client itself used 0.22 to 0.3 s of CPU. It downloaded, decompressed and scanned two whole reports of
10.6 MB, although an edit changes a few of their 840 chunks. At ten times the size that is 27 MB of
frames and 223 MB of JSON for each run, and at 50 runs/s more than a server's event loop can send.

All figures are from a 32-core machine that other jobs kept at a load average of 15 to 95, which
slows a process by up to two times. Old and new ran alternately, so only the figures of one row or
one table compare. The runs had already finished, so a time is that of the client and the HTTP
layer. "x1" is the company of seed 1, "x10" that of ten times the size, and the edit introduces a bug.

## What travels

| Option | Result |
|---|---|
| The server compares and renders | Not built. It moves up to seconds of Python for a wide edit into the process of the event loop, and the output would depend on the server's release. |
| The client downloads both chunk lists, and then chunks by digest | Not built. The lists grow with the model (8,400 digests at x10), and a digest does not say which service a cause needs. |
| The server sends the differing services and all that their causes may cite | Not built. The server would repeat the comparison's knowledge of what it reads, and a mistake would silently change the output. |
| The server sends the differing services, and the client fetches any other when it is read | **Chosen.** The comparison and the renderers are the same code for both kinds of report, and a read cannot miss. |
| The client keeps chunks on disk | Not built. CI clients start empty. |

The server learns the services of a chunk by decoding it once, when it enters its cache. Storing the
names would have needed a migration, and this same code for older reports. The first chunk of each
list has no leading comma, so its service is in every excerpt. That keeps an excerpt valid JSON
without compressing any chunk again.

| Reply | x1 | x10 |
|---|---|---|
| Two whole reports | 2.65 MB | 27.4 MB |
| Excerpt for an edited step | 16 kB, 3 ms | 48 kB, 4 ms |
| Excerpt for the bug | 77 kB, 7 ms | 48 kB, 6 ms |
| Excerpt of the unproven services | 0.62 MB | 9.5 MB |

The digests of topics and externals are in every excerpt. The excerpt of unproven services gains
little at x10, where 7,474 obligations are not proven.

## Each change's own gain

`submit --base` in text at x1, as the median CPU time of 25 runs. Each row adds to the one above.

| Change | CPU | Gain |
|---|---|---|
| Before | 331 ms | |
| Excerpts | 251 ms | 80 ms |
| httptools instead of `http.client`, which imports `email` and `ssl` | 225 ms | 26 ms |
| Only the parser of the selected command | 221 ms | 4 ms |
| No `typing_extensions`, `dataclasses` or `json`, and so no `inspect` | 202 ms | 19 ms |
| `os.open` instead of `open` | 200 ms | 2 ms |

With HTTPS, `ssl` is still imported, which takes 7 ms of the third row back.

Three of these were taken out again, and commit `b9905d9` has their code. httptools needed 135 lines of
our own HTTP connection, hiding `typing_extensions` needed a false entry in `sys.modules`, and
`os.open` gained 1%. The target is met without them, and the product leaves such plumbing to
libraries. The results below were measured with them, so they are about 45 ms too low.

## Results

Median wall time, before and after. The output was byte-identical in each pair, apart from one
explanation of a rule in HTML, which was edited between the two commits.

| Command | x1 | x10 |
|---|---|---|
| `submit --base`, text | 327, 202 ms | 1,403, 479 ms |
| `submit --base`, JSON | 346, 202 ms | 1,893, 730 ms |
| `submit`, text | 415, 231 ms | 1,963, 1,257 ms |
| `submit --base`, every line moved | 610, 499 ms | |

`submit` of `examples/freight` went from 169 to 139 ms. The worst run of each cell was at most
35% above its median.

`report`, as the median of three runs in ms, before and after:

| Format | x1 with a base | x1 | x10 with a base | x10 |
|---|---|---|---|---|
| text | 311, 200 | 416, 230 | 1,402, 148 | 1,732, 1,097 |
| markdown | 324, 222 | 468, 317 | 1,108, 146 | 1,806, 1,028 |
| github | 326, 214 | 714, 593 | 1,135, 155 | 3,794, 3,388 |
| json | 334, 216 | 218, 171 | 1,964, 400 | 492, 334 |
| sarif | 533, 309 | 436, 292 | 4,000, 1,915 | 3,281, 1,920 |
| junit | 823, 444 | 724, 616 | 3,940, 2,130 | 5,919, 3,348 |
| html | 577, 399 | 431, 320 | 3,306, 1,598 | 2,687, 1,210 |

JSON, JUnit and HTML contain every obligation, and SARIF every one that is not proven, so they cannot
cost in proportion to the edit. JSON is written as it is decompressed, and is never scanned. The
other formats no longer decode a proof that they do not show.

**What is left** of `submit --base` at x1: about 130 ms to start Python and import argparse, msgspec
and the rest, 35 ms to read and hash 900 files, 12 ms for three submissions, and 20 ms to compare and
render. At x10, reading and hashing take 0.3 s, half of it in system calls.

## What did not help

| Attempt | Result |
|---|---|
| `os._exit` instead of the interpreter's exit | 6 ms better in one series, and 3 ms worse in a longer one. `gc.freeze` had already taken the gain. |
| Keeping argparse from importing `shutil` | no measurable gain in 41 runs |
| Reading and hashing files on four threads | 504 ms against 148 ms at x10. Each system call hands over the interpreter lock. |
| A cache of wrapped lines | `github` at x10 went from 4.16 to 3.88 s, which is within the noise. |
| Selecting only the absent digests of manifest pages and report pages, in SQL (`client-latency-absent-digests.patch`) | The write transactions of a run at x10 took 8.5 and 7.3 ms, against 10.6 and 7.7 ms. That does not pay for a query in each dialect. |

Not built: deferring msgspec until after the submission. It would hide about 20 ms behind the run,
but needs a second encoder and decoder of the wire types, and the imports of the renderers already
fill most of the 20 to 60 ms that a small edit takes in the service.

## Mistakes

- `--verbose` reads the marks of every service, and first fetched each with its own request. The
  differential test now bounds the number of downloads.
- `set(names) - mapping.keys()` iterates over the mapping. On each read of a service, that made the
  comparison of two unrelated reports take 8.3 s instead of 3.7 s. It now takes 2.8 s.

## Evidence

`tests/service/test_excerpts.py` compares the output, the messages and the exit code of `report` with
those from whole reports, in every format: for each kind of generated edit, for pairs of edits, and
for removed services, new marks and selections in both directions. Three seeded defects each failed
at least three of its tests: ignoring the chunks that only the base has, not fetching a cited service,
and not counting an unknown as unproven.

## Known costs

The web report is still rendered from two whole reports, on a thread of the server. At x10 that takes
3 s, and one scan holds the interpreter lock for up to 0.35 s. `--select` downloads the whole selected
report, and the services of the base that it lacks.

## The client package

A CI job spent 37 s and 408 MB on installing the checker, to run a command that needs none of it.

| Option | Result |
|---|---|
| A client package on which the full one depends | Not built. `pip install .` would need an index that has the client. |
| An extra for the checker's dependencies | Not built. `pip install .` has to keep giving everything. |
| A second wheel with a list of files | Not built. The list breaks whenever a module that the client imports moves. |
| A second wheel with the import closure of a few roots | Chosen: 152 kB. The two packages own the same files, so an environment has only one. |

| Decompressor | Size beyond pip | A report of 24 MB |
|---|---|---|
| `zstandard` | 25 MB | 13 ms |
| `backports.zstd`, which Python 3.14 includes | 4.2 MB | 25 ms |

Into a fresh environment, from a package cache and at a load average of 11 to 20, the wheel installed in 1.5, 2.2 and
2.2 s. With a `submit --base` of the company after it, that was 1.9, 2.6 and 2.6 s.

Start-up did not improve. In 15 alternating runs under that load, `submit --help` used a median of 135 ms of CPU at
36732d9, 138 ms with findings and projects, and 121 ms from the client package. `submit --base RUN_ID` of the company used
210 ms (worst 242). Most of the imports are the standard library and msgspec: `http.client` takes 23 ms and msgspec 27 ms.
Replacing them was tried above, and not kept. With a directory as the base, the client hashed it twice; remembering the
digests instead made no measurable difference (38 and 36 ms more than with a run), but removed a parameter.

## Sending before importing

With findings and default requirements, the report had 29 MB, and an edit of a comment took 0.53 s under load. The client was nearly all of it.
One `submit --base --format json` spent these ms, on a busy machine:

| Step | Before | After | Change |
|---|---|---|---|
| Starting Python | 20 | 16 | |
| Imports and arguments before the submission | 126 | 57 | httptools, and no msgspec |
| Reading and hashing 917 files | 35 | 32 | |
| Three submissions | 19 | 15 | |
| Imports while the service works | 18 | 49 | msgspec moved here |
| Waiting for the service | 37 | 4 | |
| Comparing | 12 | 4.5 | decoders are built during the wait |
| Downloading, decompressing and writing | 72 | 44 | merged frames, and no copy of each block |

These are single runs. The own gain of a change is that of its row; `-X importtime` gives 27 ms to `http.client` and 33 ms to msgspec.

Two decisions above are reversed, as the target is now missed. httptools is back. Deferring msgspec needed no second encoder of the wire types after
all: a submission is a dictionary and two members of its reply. An ordinary edit keeps the service busy for over 49 ms, so those imports cost it nothing.

| Alternating, 21 edits of a comment each, at a load average of 24 | Before | After |
|---|---|---|
| JSON: p50 in three rounds | 337, 336, 327 | 281, 279, 274 |
| JSON: the slowest | 396, 425, 429 | 317, 338, 318 |
| Text: p50 | 249 | 213 |
| `--no-wait`: mean | 186 | 126 |

| Attempt on the 29 MB | Result |
|---|---|
| Compression levels 1 to 15 | Decompression took 32 to 37 ms at each. |
| One frame instead of 840 | 15 ms. The cost was that of starting a frame. A server now merges the frames of a page at its third download, so only pages that reports share are compressed again: 19 to 23 ms, and 1.5 instead of 2.4 MB. |
| Two or four threads that each decompress and write | 52 and 92 ms, against 47. |
| One thread that writes behind the decompressor | 5 ms less, for 7 to 9 ms more CPU. Not kept. |
| `zstandard` where it is installed | 18 ms less on 840 frames. Merging gains as much, without two decompressors. |
| A smaller report | Not done. The largest members are `assumptions` (5.8 MB), `findings` (4.4) and `dependencies` (3.6), and their content is documented. |
| `os.open` for the model's files | 3 of 25 ms. Not kept. |

What is left is Python's start, the standard library's imports, 7,000 system calls for the files, and copying 29 MB into the page cache (12 ms).
