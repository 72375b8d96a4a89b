# Each side tests the flag of the other, and only then sets its own.
# expect shop.pay/race_freedom: not_proven
topics:
  shipments:
    fields: {account: string}
    identity: account
  payments:
    fields: {account: string}
    identity: account
  parcels:
    fields: {account: string}
    identity: account
services:
  shop:
    tables:
      orders:
        key: account
        columns: {is_paid: bool, is_packed: bool}
        initial: {is_paid: false, is_packed: false}
    operations:
      pay:
        subscribe: payments
        steps:
        - transaction:
          - update: orders
            key: input.account
            where: row.is_packed
            set: {is_paid: true}
            as: is_complete
          - if: is_complete
            then:
            - publish: shipments
              outbox: events
              values: {account: input.account}
          - update: orders
            key: input.account
            set: {is_paid: true}
      pack:
        subscribe: parcels
        steps:
        - transaction:
          - update: orders
            key: input.account
            where: row.is_paid
            set: {is_packed: true}
            as: is_complete
          - if: is_complete
            then:
            - publish: shipments
              outbox: events
              values: {account: input.account}
          - update: orders
            key: input.account
            set: {is_packed: true}
runtime:
  operations:
    shop.pay: {routing: round_robin, delivery: at_least_once}
    shop.pack: {routing: round_robin, delivery: at_least_once}
