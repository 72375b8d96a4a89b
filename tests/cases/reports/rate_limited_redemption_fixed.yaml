# The redemption is retried.
# expect wallet.redeem/idempotency: proven
# expect wallet.redeem/race_freedom: proven
# expect wallet.redeem/recoverability: proven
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
              - fail: retry_later
          - {insert: coupons, key: input.coupon_id, on_conflict: ignore}
runtime:
  operations:
    wallet.redeem: {delivery: at_least_once}
