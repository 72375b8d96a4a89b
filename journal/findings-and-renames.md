# Findings, weakenings and renames in the gate

## The problem

The gate compared verdicts. An obligation that was disproven by a duplicate email stayed disproven when an edit removed
its card key, so the edit passed. A mailer relabelled `read_only` made verdicts better, and passed too. A rename was a
removal, and failed. `tests/report/gate_cases` has 30 such pairs.

The comparison still reads only two reports: see [reports-and-the-gate.md](reports-and-the-gate.md).

## What is compared

An obligation is a set of *issues*: its findings, the findings of every check behind its dependencies, and each other
cause of an unknown. An edit regresses if it adds an issue, or turns a possible finding into a certain one.

| Option | Result |
|---|---|
| Only the obligation's own findings | Rejected. A finding across operations has the topic as its target, so a second subscriber that charges twice hides behind the first. |
| One chain for each receiver and finding | Not built. Every sender upstream needs a search and a trace for each. |
| One chain for each topic, and all blockers without traces | Chosen. The second subscriber is a new blocker. It exits 3 and not 1, as no trace confirms that this sender reaches it. |

Each blocker's trace is stored once, in the summary of its own service. Before, no report held the execution behind a
failed `keeps_identity`.

With `RETRYCHECK_GATE_EDITS=20`, 40 seeded bugs in two small companies were each compared with three bases: as generated, without
the operation's facts, and with an older duplicate email. The gate failed all 120. In 3, it failed only through another
obligation: the email had already put the same tables out of order, so the seeded bug had no key of its own.

## Checks that ended early

| Option | Result |
|---|---|
| Any such check exits 4 | Rejected. One expensive obligation on the main branch would fail every pull request. |
| Decide "unchanged" from the digests that name causes | Rejected. They list what a check reads by hand, so a new input of a slice would count as unchanged. |
| A digest of the slice, on each obligation that is not proven | Chosen. It costs nothing for proofs. A rename of an operation that a limit ended counts as a change. |

The cache key would not do: it has the checker version in it, and a random salt under `--no-cache`.

## Weakenings

Reports now hold tables, topics, requests and externals as plain JSON. Each member has a rule, and a member without one
counts whenever it changes. Likewise, a member of a step is a mark unless it is listed as code.

| Question | Decision |
|---|---|
| A new `unique` field, or a new `by_key` external | No weakening, or the advised fix of most findings would need an approval. If an operation drops one declaration and gains a new one, the two are compared, which closes the way around. |
| `rejected` | Counts only where an existing `return` gains it. As a mark, every new operation that validates its input would fail. |
| `lagging` removed | Counts. Reading from the primary is a real fix, but so is a provider that starts to deduplicate. |
| Isolation, `for_update`, a lock's lifetime | Code, as before. |
| A new `invariant` | A new requirement. It is also assumed of the initial rows, but every writer is checked for it. |
| Marks listed for each obligation, as before | With three default requirements, one mark gave three changes. They are now listed once, for the operation. |

The first digest of a marked step covered its expressions only. `key: x` and `values: {a: x}` then looked equal, and an
edited step was reported as a moved mark.

## Renames

A pair of operations is compared exactly as an edit in place would be, so a wrong pairing can hide only the notice of a
removal. Pairing can therefore be lenient. A renamed target is another matter, as it carries a finding over to a new
name. It needs the old name to be gone, and an operation whose steps have the same shape.

| Shape of the steps | On the generated company |
|---|---|
| Structure and literals, without names | Renaming every service, table, topic and external gave removals: the key of an inbox has the service's name as a literal. |
| Without string literals too | Passes. Two providers that differ only in their names and in string arguments cannot be told apart, if one replaces the other everywhere. |

Renaming an operation together with its callee failed at first, because the callee was among the targets that had to stay.

## Bases that cannot be compared

| Base | Options | Decision |
|---|---|---|
| Invalid | Exit 2 blocks its repair. Exit 0 lets that pull request add anything. | The model is judged without a base, and the CI jobs go back to the newest valid commit. |
| Written by 0.1.0 | Its digests of declarations cover other members than today's, so all differ. Recomputing the old encodings would keep a second definition of each type. | The same model hash passes. Any edit is one weakening, with the advice to check the base again. |

## The size of a report

Storing facts once for each premise was planned, and not done. `consumed_facts` is documented as including the facts of
dependencies, so a program that reads it would silently get fewer. It would also gain little: at a tenth of the company
(700 obligations, 2.37 MB, 132 kB compressed), `consumed_facts` had under 40 kB.

| Member | Bytes |
|---|---|
| `assumptions` | 407 kB |
| `findings` | 363 kB |
| `dependencies` | 281 kB |
| declarations of tables and requests | 140 kB |
| `counterexample`, which repeats a finding for older programs | 86 kB |

Assumptions keep their text in each proof. Codes alone would save about an eighth, which compression and excerpts already hide.

The whole company without wide handlers has 9,570 obligations in 30 MB, or 1.4 MB compressed, of which `consumed_facts` has 0.5 MB.

Encoding the report after an edit of one handler first took 33 ms of CPU, on a loaded machine. The totals of assumptions were
summed over all services in every run, and the topics and externals were described again. With multisets from which a run
subtracts only its changed services, and that chunk memoized, it took 18 ms. Most of the rest encodes the edited service, and
those that cite it.

## The web report

| Fault | Cause, and what was tried |
|---|---|
| The selected row was out of view | `content-visibility` estimated the heights of the rows above it. Without it, End would lay out every row, so the list now holds a window of rows. |
| The progress page never reloaded with a fragment | A `refresh` to an address with a fragment is no navigation. The page now has one line of script. |
| Diagrams overflowed, and lost their controls | A scrolling viewport needs the arrow keys, which the steps use. The diagram now shrinks to 84 pixels a participant, and is a list below that. On narrow screens the controls stuck to a pane that did not scroll. |
| Backticks in names | Sentences do not say which backticks are ours. If any name has one, the page shows all of them as text. |

Playwright drives only Chromium, and Selenium repeats in Firefox what differs between browsers. Playwright 1.66.1 starts Firefox ESR 153 and Firefox 157, but cannot open a page in
either: it sends `emulation.setMediaFeaturesOverride`, which they lack, even with all emulation turned off.

## A second bug behind a known finding

A second unkeyed call on a target that already had `duplicate-work` passed the gate, as it has the same key.

| Option | Result |
|---|---|
| Close findings by step in the interpreter, the kernel and the solver | Not built. Exact for the kinds that have a step, but lost and surplus work compare labels, and three engines would change. |
| Search again with the cited step marked `bookkeeping` | Not built. It covers every kind, but doubles the exhaustive search of each such check, and its traces do not replay in the real model. |
| Fail whenever the check of a known finding changes | Rejected. No operation with a finding could be edited. |
| Compare the steps on the target, by digests of their protections | Chosen. It costs no search. It can raise a false alarm, so it is a weakening, which `--allow-weakened` excuses. A first version missed a bug that only a peer or a fact causes, so facts are protections too, and the writes to guarding tables are compared like the steps. |

The loss of a test for `null` counted for fields only, and a rename of the field hid it. Columns now count too, with the tests of peers.
