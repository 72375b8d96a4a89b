# The first attempt uses the account's voucher. A redelivery finds it used, and charges the card.
# expect shop.renew/idempotency: not_proven
# expected failure: A redelivery charges an order that is already paid, and idempotency is proven
topics:
  renewals: {fields: {renewal_id: string}, identity: renewal_id}
externals:
  directory: {idempotency: by_key}
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      vouchers: {key: account_id, bookkeeping: true}
    operations:
      renew:
        subscribe: renewals
        steps:
          - {call: directory, key: input.renewal_id, as: owner}
          - {delete: vouchers, key: owner.account_id, as: had_voucher}
          - {if: not had_voucher, then: {call: psp, key: input.renewal_id}}
runtime:
  operations:
    shop.renew: {delivery: at_least_once}
