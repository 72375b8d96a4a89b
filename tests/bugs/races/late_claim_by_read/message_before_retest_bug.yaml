# Two requests both publish a payout, and the second then skips the write.
# expect rewards.grant/race_freedom: not_proven
topics:
  payouts: {fields: {payout_id: string}, identity: [payout_id]}
services:
  rewards:
    tables:
      referrals:
        key: [referral_id]
        columns:
          status: [eligible, granted]
        initial: present
    operations:
      grant:
        request:
          fields: {request_id: string, referral_id: string}
          identity: [request_id]
        steps:
        - {read: referrals, key: input.referral_id, as: referral}
        - if: referral.status != eligible
          then: {return: ok}
        - {publish: payouts, values: {payout_id: input.request_id}}
        - transaction:
          - {read: referrals, key: input.referral_id, for_update: true, as: locked}
          - if: locked.status != eligible
            then: {return: ok}
          - update: referrals
            key: input.referral_id
            set: {status: granted}
runtime:
  operations:
    rewards.grant: {routing: round_robin}
