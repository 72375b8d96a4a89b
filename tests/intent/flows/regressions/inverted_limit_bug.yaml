# Each order after the second gets the discount. Repeats of one order can use up the limit too.
# expect coupons/invariants: disproven
topics:
  redeemed: {fields: {order_id: string, coupon: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  coupons: {key: coupon, counters: used, invariant: row.used <= 2, covers: psp}
services:
  orders:
    tables:
      coupons: {key: coupon, columns: {used: int}, initial: {used: 0}}
    operations:
      redeem:
        request: {fields: {order_id: string, coupon: string}, identity: order_id}
        steps:
          - transaction:
              - {update: coupons, key: input.coupon, where: row.used < 2, set: {used: row.used + 1}, as: is_granted}
              - if: not is_granted
                then: {publish: redeemed, outbox: events, values: {order_id: input.order_id, coupon: input.coupon}}
  billing:
    operations:
      discount:
        subscribe: redeemed
        steps: {call: psp, key: input.order_id, counts: {coupons.used: input.coupon}}
runtime:
  operations:
    orders.redeem: {routing: round_robin}
    billing.discount: {delivery: at_least_once}
