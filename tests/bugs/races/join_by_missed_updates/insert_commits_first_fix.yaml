# Each side commits its row before it looks for the other.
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
        - insert: paid
          key: input.account
          values: {is_joined: false}
          on_conflict: ignore
        - transaction:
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
        - insert: packed
          key: input.account
          values: {is_joined: false}
          on_conflict: ignore
        - transaction:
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
