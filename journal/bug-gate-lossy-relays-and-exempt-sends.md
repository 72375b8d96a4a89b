# The gate passed work behind existing lossy relays, and edits of exempt sends

- **Found by:** an independent test of the gate, by a model, of the fixes in `bug-gate-behind-relays-and-pending-files.md`.

| Symptom | Cause | Fix |
|---|---|---|
| Two consecutive `if` steps sent different literals as the identity, with exit 0 | Only the branches of one `if` counted as alternatives | So do sends under other conditions that can change between attempts |
| An unconditional exempt send began to pass a receiver's filter | It had no definitions | An exempt send always has them |
| One branch's `let` gave that send another literal | The definitions of the base were a subset of the new ones, so adding them did not fix this case | The set of its literals has one digest |
| The input of an exempt sender changed from `at_most_once` to `at_least_once` | `delivery` was no protection | Each repeat that it excludes is one |
| A shipment moved behind a relay with `reconciles`, an `accept` or a known loss | Those did not make a sender lossy | They do |
| It moved to a later, abandoned send of its old sender | Senders were compared by name | They are compared by name and target |
| A publisher switched to the topic of a lossy relay, or a checked call became a call of an operation that marks it `bookkeeping` | Only an edited receiver was examined | `iter_delegated_work` follows the new sends of an operation that loses a step |
| Moving a call into a poller exited 3 beside an `atomic` reader of its table | A read counted as a send | Only writes and sends count |
| An outbox, a pool or a topic without a publisher lost a fact while its subscriber was pending | Only topics had digests of facts, and only publishers were reported | Outboxes and pools have them, and the pool or topic is reported |

- **Cost:** a `reconciles` or `abandoned` mark, or a finding or `accept` of recoverability, counts for every send of its operation, so
  a move behind a send that is never lost can need a review. So does a new field with a value in an exempt send whose identity varies.
- **Tests:** in `tests/bugs/gate`, `edited_exempt_send_passes`, `lossy_sender_not_recognized`, `sender_retargets_to_lossy_relay`,
  `table_reader_counts_as_sender` and `work_moves_into_marked_callee`; `tests/report/test_pending_components.py`.

## Further variants

An independent review and an independent test, both by a model, found five more kinds.

- **Fixed:** a lossy relay in a cycle counted as an old receiver, and with `--select` a relay without a checked obligation counted as safe.
- The other three are fixed in `bug-gate-exempt-paths-and-skipped-checks.md`.
