# Both transactions charge. One is aborted, and its retry finds the order paid.
# expect billing.charge/race_freedom: not_proven
# expected failure: Check, charge, then claim: two concurrent deliveries for one order both charge, and everything is proven
topics:
  checkouts: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: present}
    operations:
      charge:
        subscribe: checkouts
        steps:
          - transaction:
              - {read: orders, key: input.order_id, as: order}
              - {if: order.status == paid, then: {return: already_paid}}
              - {call: psp, key: input.event_id}
              - {update: orders, key: input.order_id, set: {status: paid}}
            isolation: serializable
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
