# An order whose row has expired is not charged.
# expect billing.charge/idempotency: proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none}
services:
  billing:
    tables:
      claims: {key: order_id, columns: {is_claimed: bool}, initial: present, retention: 30d, bookkeeping: true}
    operations:
      charge:
        subscribe: orders
        steps:
          - transaction:
              - {read: claims, key: input.order_id, for_update: true, as: claim}
              - {if: not exists(claim) or claim.is_claimed, then: {return: ok}}
              - {update: claims, key: input.order_id, set: {is_claimed: true}}
          - {call: psp}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin, retry_window: 1h}
