# A payment that precedes the approval is dropped; the guard is a status.
# expect shop.pay/recoverability: disproven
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
        columns:
          status: [new, approved, paid]
        initial: {status: new}
    operations:
      approve:
        subscribe: approvals
        steps:
        - update: orders
          key: input.order_id
          where: row.status == new
          set: {status: approved}
      pay:
        subscribe: payments
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            where: row.status == approved
            set: {status: paid}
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
