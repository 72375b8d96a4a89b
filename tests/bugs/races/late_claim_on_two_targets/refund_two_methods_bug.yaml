# Support refunds to the card or to the wallet; two tickets both pass the check.
# expect shop.refund/race_freedom: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  wallet: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          status: [paid, refunded]
        initial: present
    operations:
      refund:
        request:
          fields:
            ticket_id: string
            order_id: string
            method: [card, wallet]
          identity: ticket_id
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: order.status != paid
          then:
          - {return: conflict}
        - if: input.method == card
          then:
          - {call: psp, key: input.order_id}
          else:
          - {call: wallet, key: input.order_id}
        - update: orders
          key: input.order_id
          where: row.status == paid
          set: {status: refunded}
runtime:
  operations:
    shop.refund: {routing: round_robin}
