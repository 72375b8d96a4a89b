# Only the request that deletes the hold is announced.
# expect shop.handle/race_freedom: proven
topics:
  changes: {fields: {request_id: string, campaign_id: string}, identity: request_id}
services:
  shop:
    tables:
      coupons: {key: coupon_id, columns: {is_used: bool}, initial: present}
      holds: {key: coupon_id}
      campaigns: {key: campaign_id, columns: {use_count: int}, initial: present}
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      handle:
        request: {fields: {request_id: string, coupon_id: string, campaign_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: coupons, key: input.coupon_id, set: {is_used: false}}
              - {delete: holds, key: input.coupon_id, as: is_matched}
              - {if: not is_matched, then: {return: ok}}
              - {publish: changes, outbox: events, values: {request_id: input.request_id, campaign_id: input.campaign_id}}
