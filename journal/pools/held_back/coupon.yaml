externals:
  psp: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined}
services:
  promo:
    tables:
      coupons: {key: code, columns: {uses: int, limit: int}, initial: present, invariant: row.uses <= row.limit}
      redemptions: {key: [code, customer_id], columns: {order_id: string}, initial: absent}
      orders: {key: order_id, columns: {is_discounted: bool, status: [new, paid, declined]}, initial: absent}
    operations:
      order:
        request: {fields: {order_id: string, customer_id: string, code: string}, identity: order_id}
        requires: {result_replay: true}
        steps:
          - isolation: serializable
            transaction:
              - {read: orders, key: input.order_id, as: known}
              - if: not exists(known)
                then:
                  - {read: coupons, key: input.code, as: coupon}
                  - {read: redemptions, key: [input.code, input.customer_id], as: redemption}
                  - if: coupon.uses < coupon.limit and not exists(redemption)
                    then:
                      - {update: coupons, key: input.code, set: {uses: coupon.uses + 1}}
                      - {insert: redemptions, key: [input.code, input.customer_id], values: {order_id: input.order_id}}
                      - {insert: orders, key: input.order_id, values: {is_discounted: true, status: new}}
                    else: {insert: orders, key: input.order_id, values: {is_discounted: false, status: new}}
          - {read: orders, key: input.order_id, as: order}
          - {call: psp, key: input.order_id, values: {is_discounted: order.is_discounted}, as: charge}
          - if: charge.outcome == declined
            then:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: declined}}
              - return: declined
          - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
runtime:
  operations:
    promo.order: {routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
