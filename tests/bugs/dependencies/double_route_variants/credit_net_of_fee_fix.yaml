# Only one of the two credits a donation.
# expect charity.give/idempotency: proven
topics: {webhooks: {fields: {donation_id: string, fund: string, amount: int}, identity: donation_id}}
externals: {psp: {idempotency: by_key, once_per: donation_id}}
services:
  charity:
    tables:
      funds: {key: fund, columns: {total: int}, initial: present}
      seen: {key: [source, donation_id], initial: absent, bookkeeping: true}
    operations:
      give:
        request: {fields: {donation_id: string, fund: string, amount: int}, identity: donation_id}
        steps:
          - {call: psp, key: input.donation_id, values: {amount: input.amount, fund: input.fund}}
      confirm:
        subscribe: webhooks
        steps:
          - transaction:
              - {insert: seen, key: [hook, input.donation_id], on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: funds, key: input.fund, set: {total: row.total + input.amount - 1}}}
runtime:
  operations:
    charity.confirm: {delivery: at_least_once}
