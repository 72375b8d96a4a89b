# Two requests use one coupon, and both are counted.
# expect shop.handle/race_freedom: not_proven
topics:
  changes: {fields: {request_id: string}, identity: request_id}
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
              - {update: coupons, key: input.coupon_id, where: not row.is_used, set: {is_used: true}}
              - {update: campaigns, key: input.campaign_id, set: {use_count: row.use_count + 1}}
