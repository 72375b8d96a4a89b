# Both sides lock the order first.
# expect shop.pay/race_freedom: proven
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
      paid:
        key: account
        columns: {is_joined: bool}
        initial: absent
      packed:
        key: account
        columns: {is_joined: bool}
        initial: absent
    operations:
      pay:
        subscribe: payments
        steps:
        - transaction:
          - {read: orders, key: input.account, for_update: true}
          - insert: paid
            key: input.account
            values: {is_joined: false}
            on_conflict: ignore
          - update: packed
            key: input.account
            where: not row.is_joined
            set: {is_joined: true}
            as: is_complete
          - if: is_complete
            then:
            - publish: shipments
              outbox: events
              values: {account: input.account}
      pack:
        subscribe: parcels
        steps:
        - transaction:
          - {read: orders, key: input.account, for_update: true}
          - insert: packed
            key: input.account
            values: {is_joined: false}
            on_conflict: ignore
          - update: paid
            key: input.account
            where: not row.is_joined
            set: {is_joined: true}
            as: is_complete
          - if: is_complete
            then:
            - publish: shipments
              outbox: events
              values: {account: input.account}
runtime:
  operations:
    shop.pay: {routing: round_robin, delivery: at_least_once}
    shop.pack: {routing: round_robin, delivery: at_least_once}
