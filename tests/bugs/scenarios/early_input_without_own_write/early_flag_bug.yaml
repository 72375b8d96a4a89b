# A payment event that precedes the approval is dropped; the guard is a Boolean.
# expect shop.pay/recoverability: not_proven
topics:
  approvals:
    fields: {order_id: string}
    identity: order_id
  payments:
    fields: {order_id: string}
    identity: order_id
  shipments:
    fields: {order_id: string}
    identity: order_id
services:
  shop:
    tables:
      orders:
        key: order_id
        columns: {is_approved: bool, is_paid: bool}
        initial: {is_approved: false, is_paid: false}
    operations:
      approve:
        subscribe: approvals
        steps:
        - update: orders
          key: input.order_id
          set: {is_approved: true}
      pay:
        subscribe: payments
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            where: row.is_approved and not row.is_paid
            set: {is_paid: true}
            as: is_ready
          - if: is_ready
            then:
            - publish: shipments
              values: {order_id: input.order_id}
              outbox: events
runtime:
  operations:
    shop.approve: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.pay: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
