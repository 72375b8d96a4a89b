# A redelivery finds the free pass used, and charges. The table has `retention`.
# expect shop.renew/idempotency: not_proven
topics:
  renewals: {fields: {renewal_id: string, account_id: string}, identity: renewal_id}
externals:
  psp: {idempotency: by_key, once_per: renewal_id}
services:
  shop:
    tables:
      free_passes: {key: account_id, bookkeeping: true, retention: 30d}
    operations:
      renew:
        subscribe: renewals
        steps:
          - {delete: free_passes, key: input.account_id, as: had_pass}
          - {if: not had_pass, then: {call: psp, key: input.renewal_id}}
runtime:
  operations:
    shop.renew: {delivery: at_least_once, retry_window: 1h}
