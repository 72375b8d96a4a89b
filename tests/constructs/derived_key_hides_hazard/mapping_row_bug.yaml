# A cancellation misses a payment. One read has a derived key, and without it the hazard is found.
# The label is model-labelled.
# expect orders.place/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
  paid:
    fields: {order_id: string}
    identity: [order_id]
  refunds:
    fields: {order_id: string}
    identity: [order_id]
services:
  orders:
    tables:
      orders:
        key: id
        columns:
          status: [new, cancelled]
        initial: absent
      payments: {key: id, initial: absent}
      ids_00:
        key: [order_id]
        columns: {row_id: string}
        initial: absent
        bookkeeping: true
      ids_03:
        key: [order_id]
        columns: {row_id: string}
        initial: absent
        bookkeeping: true
    operations:
      place:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: ids_00
            key: input.order_id
            values: {row_id: fresh()}
            on_conflict: ignore
          - {read: ids_00, key: input.order_id, as: entry_01}
          - insert: orders
            key: entry_01.row_id
            values: {status: new}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - publish: placed
              outbox: events
              values: {order_id: input.order_id}
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: ids_00
            key: input.order_id
            values: {row_id: fresh()}
            on_conflict: ignore
          - {read: ids_00, key: input.order_id, as: entry_02}
          - update: orders
            key: entry_02.row_id
            where: row.status == new
            set: {status: cancelled}
            as: moved
          - insert: ids_03
            key: input.order_id
            values: {row_id: fresh()}
            on_conflict: ignore
          - {read: ids_03, key: input.order_id, as: entry_04}
          - {read: payments, key: entry_04.row_id, as: payment}
          - if: moved and exists(payment)
            then:
            - publish: refunds
              outbox: events
              values: {order_id: input.order_id}
      on_paid:
        subscribe: paid
        steps:
        - transaction:
          - insert: ids_03
            key: input.order_id
            values: {row_id: fresh()}
            on_conflict: ignore
          - {read: ids_03, key: input.order_id, as: entry_05}
          - {insert: payments, key: entry_05.row_id, on_conflict: ignore, as: is_new}
      find:
        request:
          fields: {p: string, q: string}
          identity: p
        steps:
        - read: orders
          key: ['derive(zz, input.p, input.q)']
  pay:
    operations:
      charge:
        subscribe: placed
        steps:
        - call: psp
          key: [charge, input.order_id]
        - publish: paid
          values: {order_id: input.order_id}
      refund:
        subscribe: refunds
        steps:
        - call: psp
          key: [refund, input.order_id]
runtime:
  operations:
    orders.place: {routing: round_robin}
    orders.cancel: {routing: round_robin}
    orders.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    pay.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    pay.refund: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
