# Three redeliveries take an unguarded payout of at most 30 past its limit.
# expect payout/invariants: not_proven
externals:
  bank: {idempotency: none}
flows:
  payout: {key: claim_id, counters: [paid], invariant: row.paid <= 100, covers: bank, bounds: {inputs: 4}}
services:
  claims:
    operations:
      pay:
        request: {fields: {claim_id: string, amount: {int: {min: 1, max: 30}}}, identity: claim_id}
        steps: {call: bank, counts: {payout.paid: {key: input.claim_id, amount: input.amount}}}
