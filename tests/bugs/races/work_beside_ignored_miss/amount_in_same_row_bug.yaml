# A second update adds the amount, although the update of the status has missed.
# expect shop.pay/race_freedom: not_proven
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped, cancelled], total: int, note: string}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, account_id: string, amount: int}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [pay, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
            - {update: orders, key: input.order_id, set: {total: row.total + input.amount}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
