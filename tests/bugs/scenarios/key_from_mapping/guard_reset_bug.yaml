# Later events reset the status that deduplicates a charge. Each key is read from a mapping table.
# expect billing.on_event/idempotency: not_proven
topics:
  order_events:
    fields:
      event_id: string
      order_id: string
      kind: [confirmed, cancelled, reopened]
    identity: event_id
  charges:
    fields: {charge_id: string, order_id: string}
    identity: charge_id
services:
  billing:
    tables:
      orders:
        key: row_id
        columns:
          status: [new, paid, cancelled]
      entry_0:
        key: [order_id]
        columns: {row_id: string}
        initial: present
        bookkeeping: true
    operations:
      on_event:
        subscribe: order_events
        steps:
        - match: input.kind
          cases:
            confirmed:
            - transaction:
              - {read: entry_0, key: input.order_id, as: entry_1}
              - update: orders
                key: entry_1.row_id
                where: row.status == new
                set: {status: paid}
                as: won
              - if: won
                then:
                - publish: charges
                  outbox: events
                  values: {charge_id: fresh(), order_id: input.order_id}
            cancelled:
            - {read: entry_0, key: input.order_id, as: entry_2}
            - update: orders
              key: entry_2.row_id
              where: row.status == paid
              set: {status: cancelled}
            reopened:
            - {read: entry_0, key: input.order_id, as: entry_3}
            - update: orders
              key: entry_3.row_id
              where: row.status == cancelled
              set: {status: new}
runtime:
  operations:
    billing.on_event: {delivery: at_least_once, routing: round_robin}
