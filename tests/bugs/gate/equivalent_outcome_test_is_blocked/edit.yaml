# With the outcomes ok and declined, '== declined' becomes '!= ok' in a callee.
# The label is model-labelled.
# expect exit: 0
topics:
  orders: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: step}
services:
  billing:
    operations:
      charge:
        request: {fields: {id: string}, identity: id}
        steps:
          - {call: psp, key: input.id, as: p}
          - {if: p.outcome != ok, then: {return: declined}}
          - {return: ok}
  shop:
    operations:
      ship:
        subscribe: orders
        steps:
          - {call: billing.charge, values: {id: input.id}, as: s}
          - {if: s.outcome == ok, then: {call: carrier, key: input.id}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
