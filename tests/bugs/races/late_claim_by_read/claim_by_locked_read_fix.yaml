# The corrected twin of claim_by_locked_read_bug.yaml.
# expect rewards.grant/race_freedom: proven
externals:
  bank: {idempotency: by_key}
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
        - {call: bank, key: input.referral_id}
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
