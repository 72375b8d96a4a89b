# The sweeper sends the second attempt, whose number is in the provider key.
# expect s.pay/idempotency: not_proven
topics: {c: {fields: {id: string, attempt: int}, identity: [id, attempt]}}
externals: {psp: {idempotency: by_key}}
services:
  s:
    tables: {pays: {key: id, columns: {status: [sent, resent]}, initial: absent}}
    operations:
      pay:
        request: {fields: {id: string}, identity: id}
        steps:
          transaction:
          - {insert: pays, key: input.id, values: {status: sent}, on_conflict: ignore, as: n}
          - {if: n, then: {publish: c, outbox: o, values: {id: input.id, attempt: 1}}}
      sweep:
        poll: {table: pays, where: row.status == sent and expired()}
        steps:
          transaction:
          - {update: pays, key: input.id, where: row.status == sent, set: {status: resent}, as: n}
          - {if: n, then: {publish: c, outbox: o, values: {id: input.id, attempt: 2}}}
  b: {operations: {pay: {subscribe: c, steps: {call: psp, key: [input.id, input.attempt]}}}}
runtime: {operations: {b.pay: {delivery: at_least_once}}}
