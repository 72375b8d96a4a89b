# Projects: one head for many repositories

**Problem.** The gate worked only if all services shared one repository. Racing publications must lose neither, and one that
makes the model invalid must block no other team.

## Keeping the head valid

| Option | Verdict |
|---|---|
| Accept everything, and leave invalid components out of each run | Every run would repeat the search for the culprit, and the error often lies in another team's file |
| Refuse an invalid publication | Two components that call each other could never be published, and a merged change would be lost |
| Save first, and let a background task advance the head | `publish` followed by `pull` or `submit` would not see its own change |
| **Validate within the request, and keep an invalid one as pending** | chosen |

A publication reads the head, has a planner load the candidate, and commits only if the version is unchanged. Otherwise it starts
again. A lock in each server only avoids repeated work.

Trying each pending component alone costs a load for each, and never admits two that need each other. Trying them all together lets
one broken component keep out the rest. They are therefore tried together, less those whose own files have errors, until the model is valid.

Only *new* errors count. A later release can reject files that are in the head, and if two components were broken so, neither
could otherwise be repaired.

The price is that a pending component is not checked, although it may be deployed. Every run and the project's page name it.

## Storage

The head is an ordinary manifest, split into pages by the client's rule. A submission of the pulled files therefore has the same
digest, and reuses the report. A manifest that concatenated the pages of the components would need no splitting, but would put 420
digests into every run instead of 25.

A submission is deduplicated by what was sent, and its report is reused by what it resolved to. Its base is not simply the head's
run, which may have other options, an older checker version or a cancellation. It is a complete run of the head's files if there is
one, and otherwise a new run, which shares its job with any equal one.

## Damaged data

A flipped bit in a cached result once turned disproven into proven. Blobs had Zstandard's checksum, but nothing tied a frame to its
digest, a page to its listing, or a report to its run. Detection alone would leave a model unusable for ever, since a stored blob is
never uploaded again. A damaged blob is therefore marked, counts as absent, and is overwritten by the next copy. Nothing is deleted.

The digest of a submission hashed the options as a structure, so the new option `use_solver` would have changed it, and a retry across
an upgrade would have been refused. The stored form now has the first release's options, and later ones only if they are set.

## SQLite's WAL-reset bug

SQLite's own page could not be opened here. Several projects that quote it agree: versions 3.7.0 to 3.51.2 (but 3.44.6 and 3.50.7)
can lose writes when one connection starts a checkpoint while another commits and resets the WAL. Two servers, or a server and
`admin`, are such connections, and Debian 12 has 3.40.1.

| Option | Verdict |
|---|---|
| Require a fixed version | excludes most installed Pythons |
| The rollback journal | readers and backups would block the writer |
| Manual `FULL` checkpoints, which take the write lock | they continue as passive ones when that lock is busy |
| **A file lock around each write transaction, which includes its automatic checkpoint** | chosen |

The race itself was not reproduced. The test shows that no second writer can start until the first one's commit has returned.

## A token for one component

Mappings merge, so one component could publish `requires: {idempotency: false}` for another's operation.

| Option | Verdict |
|---|---|
| Refuse what the gate calls a weakening of another component | Needs two reports within the request, and depends on the order: an extension that is published first weakens nothing yet |
| One component for each service | Forbids a platform repository with jobs on a service's tables |
| **A component may not extend a declaration that it does not own** | chosen: a function of its own files, so it holds for pending components too |

Ownership by `steps` was the first idea. A single step is a mapping, and so merges too: `steps: {bookkeeping: true}` would have marked
another's only step. The owner is the component with a scalar or a list that the declaration needs.

## Copies of a topic

Equal copies meant that a topic could not gain a field while two components declared it. Allowing only `optional` fields to differ
would follow Avro, but a lone publisher has no reason to make its field optional. A topic now has the fields of all copies. Types still
must agree: a union of enumerations would hide a misspelled literal.
