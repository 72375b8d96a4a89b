# The rate comes from a query of another service, whose table changes.
# expect shop.pay/recoverability: unknown
services:
  fx:
    tables:
      rates: {key: name, columns: {rate: string}, initial: present}
    operations:
      set: {request: {fields: {rate: string}, identity: rate}, steps: {update: rates, key: euro, set: {rate: input.rate}}, requires: {idempotency: false}}
      get:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{read: rates, key: euro, as: current}, {return: ok, values: {rate: current.rate}}]
  shop:
    tables:
      debits: {key: order_id, columns: {rate: string}, initial: absent}
      credits: {key: order_id, columns: {rate: string}, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: fx.get, values: {order_id: input.order_id}, as: quote, bookkeeping: true}
          - {insert: debits, key: input.order_id, values: {rate: quote.rate}, on_conflict: ignore}
          - {insert: credits, key: input.order_id, values: {rate: quote.rate}, on_conflict: ignore}
