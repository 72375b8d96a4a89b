# A coupon may be redeemed twice; the bug has no guard, and needs three inputs, which bounds give.
# expect coupons/invariants: proven
topics:
  redeemed: {fields: {order_id: string, coupon: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  coupons: {key: coupon, counters: [used], invariant: row.used <= 2, covers: psp, bounds: {inputs: 3}}
services:
  orders:
    tables:
      coupons: {key: coupon, columns: {used: int}, initial: {used: [0]}}
    operations:
      redeem:
        request: {fields: {order_id: string, coupon: string}, identity: order_id}
        steps:
          - transaction:
              - {update: coupons, key: input.coupon, where: row.used < 2, set: {used: row.used + 1}, as: won}
              - {if: won, then: [{publish: redeemed, outbox: events, values: {order_id: input.order_id, coupon: input.coupon}}]}
  billing:
    operations:
      discount: {subscribe: redeemed, steps: [{call: psp, key: input.order_id, counts: {coupons.used: input.coupon}}]}
runtime:
  operations:
    billing.discount: {delivery: at_least_once}
