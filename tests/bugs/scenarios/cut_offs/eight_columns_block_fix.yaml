# An error of the read fails the attempt.
# expect payouts.pay/recoverability: proven
externals:
  bank: {idempotency: by_key}
services:
  payouts:
    tables:
      blocks: {key: payee, columns: {is_set_1: bool, is_set_2: bool, is_set_3: bool, is_set_4: bool, is_set_5: bool, is_set_6: bool, is_set_7: bool, is_set_8: bool}}
    operations:
      pay:
        request: {fields: {payout_id: string, payee: string}, identity: payout_id}
        steps:
          - {read: blocks, key: input.payee, as: block}
          - {if: block.is_set_1 and block.is_set_2 and block.is_set_3 and block.is_set_4 and block.is_set_5 and block.is_set_6 and block.is_set_7 and block.is_set_8, then: {return: blocked}}
          - {call: bank, key: input.payout_id}
