# The control for: three orders use one coupon, at two subscribers whose provider key can expire.
# expect coupons/invariants: disproven
topics:
  redeemed: {fields: {order_id: string, coupon: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  coupons: {key: coupon, counters: [used], invariant: row.used <= 2, covers: psp}
services:
  billing:
    tables:
      done: {key: order_id, initial: absent}
    operations:
      discount:
        subscribe: redeemed
        steps:
          - {read: done, key: input.order_id, as: found}
          - {if: exists(found), then: {return: ok}}
          - {call: psp, key: input.order_id, counts: {coupons.used: input.coupon}}
          - {insert: done, key: input.order_id}
      audit:
        subscribe: redeemed
        steps:
          - {call: psp, key: input.order_id, counts: {coupons.used: input.coupon}}
runtime:
  operations:
    billing.discount: {delivery: at_least_once}
    billing.audit: {delivery: at_least_once}
