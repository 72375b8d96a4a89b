# A redemption that meets a rate limit is logged, and never tried again.
# expect wallet.redeem/recoverability: disproven
topics:
  coupons: {fields: {coupon_id: string}, identity: coupon_id}
externals:
  gateway: {idempotency: by_key, transient_outcomes: rate_limited}
services:
  wallet:
    tables:
      coupons: {key: coupon_id}
      failures: {key: coupon_id, bookkeeping: true}
    operations:
      redeem:
        subscribe: coupons
        steps:
          - {call: gateway, key: input.coupon_id, as: redemption}
          - if: redemption.outcome == rate_limited
            then:
              - {insert: failures, key: input.coupon_id, on_conflict: ignore}
              - return: skipped
          - {insert: coupons, key: input.coupon_id, on_conflict: ignore}
runtime:
  operations:
    wallet.redeem: {delivery: at_least_once}
