# A late input is taken for a duplicate, and its payment is never published.
# expect s.a/recoverability: not_proven
topics: {t: {fields: {id: string, account: string, seq: sequence}, identity: id}, u: {fields: {id: string}, identity: id}}
externals: {psp: {idempotency: by_key}}
services:
  s:
    tables: {cursors: {key: account, columns: {seq: int}, initial: present, bookkeeping: true}}
    operations:
      a:
        subscribe: t
        steps:
          transaction:
          - {update: cursors, key: input.account, where: row.seq < input.seq, set: {seq: input.seq}, as: n}
          - {if: n, then: {publish: u, outbox: o, values: {id: input.id}}}
  b: {operations: {pay: {subscribe: u, steps: {call: psp, key: input.id}}}}
runtime: {operations: {s.a: {delivery: at_least_once, early_inputs: excluded}, b.pay: {delivery: at_least_once}}}
