# Two inputs send one message, which its receiver counts. Each key is read from a mapping table.
# expect shop.order/recoverability: not_proven
topics:
  visits:
    fields: {customer_id: string}
    identity: customer_id
services:
  loyalty:
    tables:
      inbox: {key: row_id, initial: absent, bookkeeping: true}
      points:
        key: row_id
        columns: {total: int}
        initial: present
      entry_0:
        key: [customer_id]
        columns: {row_id: string}
        initial: present
        bookkeeping: true
      entry_2:
        key: [customer_id]
        columns: {row_id: string}
        initial: present
        bookkeeping: true
    operations:
      award:
        subscribe: visits
        steps:
        - transaction:
          - {read: entry_0, key: input.customer_id, as: entry_1}
          - {insert: inbox, key: entry_1.row_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {read: entry_2, key: input.customer_id, as: entry_3}
            - update: points
              key: entry_3.row_id
              set: {total: row.total + 1}
  shop:
    operations:
      order:
        request:
          fields: {order_id: string, customer_id: string}
          identity: order_id
        steps:
        - publish: visits
          values: {customer_id: input.customer_id}
