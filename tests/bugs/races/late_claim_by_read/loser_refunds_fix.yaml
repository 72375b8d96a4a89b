# The request that finds the row granted undoes its payment.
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
        - {call: bank, key: input.request_id, as: payment}
        - transaction:
          - {read: referrals, key: input.referral_id, for_update: true, as: locked}
          - if: locked.status != eligible
            then:
            - {call: bank, key: [undo, input.request_id], compensates: payment}
            - {return: ok}
          - update: referrals
            key: input.referral_id
            set: {status: granted}
runtime:
  operations:
    rewards.grant: {routing: round_robin}
