# The flow holds however three orders share their customers, and whatever the provider answers.
# expect trial/invariants: proven
externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
flows:
  trial:
    key: name
    counters: [firsts, repeats]
    invariant: row.repeats < 1 or row.firsts >= 1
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
          - {if: charge.outcome != ok, then: {return: declined, rejected: true}}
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
