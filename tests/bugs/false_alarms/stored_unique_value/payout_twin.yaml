# No two requests share `reference`, so no two messages do, and each payout has a key of its own.
# expected failure: a field of a topic does not keep the uniqueness of the value that it gets
# expect bank.pay/recoverability: proven
externals:
  psp: {idempotency: by_key, once_per: step}
topics:
  payouts: {fields: {payout_id: string, reference: string, amount: int}, identity: payout_id}
services:
  shop:
    operations:
      request:
        request: {fields: {payout_id: string, reference: unique, amount: int}, identity: payout_id}
        steps: {publish: payouts, values: {payout_id: input.payout_id, reference: input.reference, amount: input.amount}}
  bank:
    operations:
      pay:
        subscribe: payouts
        steps: {call: psp, key: input.reference, values: {amount: input.amount}}
runtime:
  operations:
    bank.pay: {delivery: at_least_once}
