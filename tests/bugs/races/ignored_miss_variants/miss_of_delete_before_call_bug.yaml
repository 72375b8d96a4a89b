# Two requests are both paid for one voucher.
# expect shop.redeem/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      vouchers: {key: code, initial: present}
    operations:
      redeem:
        request: {fields: {request_id: string, code: string, account_id: string}, identity: request_id}
        steps:
        - {delete: vouchers, key: input.code}
        - {call: psp, key: input.request_id, values: {account_id: input.account_id}}
runtime:
  operations:
    shop.redeem: {routing: round_robin}
