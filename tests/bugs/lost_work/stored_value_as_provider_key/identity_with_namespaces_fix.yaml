# The two tables have identifiers that never coincide.
# expect ledger.post/recoverability: proven
topics:
  entries: {fields: {id: string, kind: [charge, refund]}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      charges: {key: id, columns: {id: {namespace: charges}, is_sent: bool}}
      refunds: {key: id, columns: {id: {namespace: refunds}, is_sent: bool}}
    operations:
      charge:
        poll: {table: charges, where: not row.is_sent}
        steps:
          - {publish: entries, values: {id: input.id, kind: charge}}
          - {update: charges, key: input.id, set: {is_sent: true}}
      refund:
        poll: {table: refunds, where: not row.is_sent}
        steps:
          - {publish: entries, values: {id: input.id, kind: refund}}
          - {update: refunds, key: input.id, set: {is_sent: true}}
  ledger:
    operations:
      post:
        subscribe: entries
        steps: {call: psp, key: input.id, values: {kind: input.kind}}
runtime:
  operations:
    ledger.post: {routing: round_robin, delivery: at_least_once}
