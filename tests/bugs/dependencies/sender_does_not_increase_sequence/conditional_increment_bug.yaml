# The increment has a `where`, and the message is sent if it misses too.
# The labels are model-labelled.
# expect billing.charge/recoverability: not_proven
topics:
  changes: {fields: {event_id: string, order_id: string, version: sequence, amount: int}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: [order_id, version]}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {version: int}, initial: present}
      inbox: {key: request_id, bookkeeping: true}
    operations:
      amend:
        request: {fields: {request_id: string, order_id: string, amount: int, is_major: bool}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: orders, key: input.order_id, where: input.is_major, set: {version: row.version + 1}}
              - {read: orders, key: input.order_id, for_update: true, as: order}
              - {publish: changes, outbox: events, values: {event_id: input.request_id, order_id: input.order_id, version: order.version, amount: input.amount}}
  billing:
    operations:
      charge: {subscribe: changes, steps: {call: psp, key: [input.order_id, input.version], values: {amount: input.amount}}}
runtime: {operations: {billing.charge: {delivery: at_least_once}}}
