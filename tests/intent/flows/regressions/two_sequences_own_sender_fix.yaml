# The control for: one commit sends its version on two topics, whose subscribers share a provider key.
# expect billing.tax/recoverability: disproven
topics:
  priced: {fields: {order_id: string, version: int}, identity: [order_id, version]}
  taxed: {fields: {order_id: string, version: int}, identity: [order_id, version]}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {version: int}, initial: present}
      inbox: {key: request_id, bookkeeping: true}
    operations:
      amend:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: orders, key: input.order_id, set: {version: row.version + 1}}
              - {read: orders, key: input.order_id, as: order}
              - {publish: priced, outbox: events, values: {order_id: input.order_id, version: order.version}}
              - {publish: taxed, outbox: events, values: {order_id: input.order_id, version: order.version}}
  billing:
    operations:
      charge: {subscribe: priced, steps: {call: psp, key: [input.order_id, input.version], values: {kind: price}}}
      tax: {subscribe: taxed, steps: {call: psp, key: [input.order_id, input.version], values: {kind: tax}}}
runtime: {operations: {billing.charge: {delivery: at_least_once}, billing.tax: {delivery: at_least_once}}}
