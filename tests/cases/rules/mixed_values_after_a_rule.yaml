# `resumed-work` applies, but a retry stores the result of a conflict, which lacks the reference.
# expect ledger.charge/recoverability: disproven
topics:
  orders: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, on_duplicate: conflict}
services:
  ledger:
    tables:
      results: {key: id, columns: {token: string}, initial: absent}
    operations:
      charge:
        subscribe: orders
        requires: {recoverability: resumable}
        steps:
          - {call: psp, key: input.id, as: payment}
          - {insert: results, key: input.id, values: {token: payment.reference}, on_conflict: ignore}
