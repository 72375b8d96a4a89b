# The subscriber fails until the replica shows the payment.
# expect shop.ship/recoverability: proven
topics:
  shipments:
    fields: {account: string}
    identity: account
  payments:
    fields: {account: string}
    identity: account
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders:
        key: account
        columns:
          status: [new, paid]
        initial: {status: new}
    operations:
      pay:
        subscribe: payments
        steps:
        - transaction:
          - update: orders
            key: input.account
            set: {status: paid}
          - publish: shipments
            outbox: events
            values: {account: input.account}
      ship:
        subscribe: shipments
        steps:
        - {read: orders, key: input.account, lagging: true, as: order}
        - if: order.status != paid
          then:
          - {fail: later}
        - {call: carrier, key: input.account}
runtime:
  operations:
    shop.pay: {routing: round_robin, delivery: at_least_once}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
