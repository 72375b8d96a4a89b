# An input that always fails: if payer equals payee, the second insert conflicts with the first in every attempt.
# expect ledger.post/recoverability: disproven
# expected failure: An input whose second insert always conflicts with its first is proven recoverable
topics:
  transfers: {fields: {transfer_id: string, payer: string, payee: string}, identity: transfer_id}
services:
  ledger:
    tables:
      inbox: {key: transfer_id, bookkeeping: true, initial: absent}
      entries: {key: [transfer_id, account_id], initial: absent}
    operations:
      post:
        subscribe: transfers
        steps:
          - transaction:
              - {insert: inbox, key: input.transfer_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {insert: entries, key: [input.transfer_id, input.payer]}
                  - {insert: entries, key: [input.transfer_id, input.payee]}
        requires: {recoverability: guaranteed}
runtime:
  operations:
    ledger.post: {delivery: at_least_once, routing: round_robin}
