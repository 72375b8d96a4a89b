# Only three orders of exactly two customers break the flow.
# expect trial/invariants: not_proven
externals:
  psp: {idempotency: by_key, once_per: step}
flows:
  trial:
    key: name
    counters: [firsts, repeats]
    invariant: row.firsts < 2 or row.repeats < 1
    bounds: {inputs: 3}
services:
  shop:
    tables:
      seen: {key: order_id, initial: absent, bookkeeping: true}
      customers: {key: customer, initial: absent, bookkeeping: true}
      receipts: {key: order_id, columns: {is_first: bool}, initial: absent}
    operations:
      buy:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - transaction:
              - {insert: seen, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {insert: customers, key: charge.customer, on_conflict: ignore, as: is_first}
              - insert: receipts
                key: input.order_id
                values: {is_first: is_first}
                counts:
                  trial.firsts: {key: "'all'", when: is_first}
                  trial.repeats: {key: "'all'", when: not is_first}
