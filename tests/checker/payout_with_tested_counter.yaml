# The test of `in_flight` ties the jobs of one carrier, so the search for further findings is long.
externals:
  bank: {idempotency: by_key}
services:
  payouts:
    tables:
      jobs: {key: payout, columns: {carrier: string, amount: int, status: [queued, running, sent], token: {optional: string}}, initial: absent}
      carriers: {key: carrier, columns: {in_flight: int}, initial: present}
    operations:
      enqueue:
        request: {fields: {payout: string, carrier: string, amount: int}, identity: payout}
        steps:
          - transaction:
              - {insert: jobs, key: input.payout, values: {carrier: input.carrier, amount: input.amount, status: queued}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: carriers, key: input.carrier, set: {in_flight: row.in_flight + input.amount}}}
      work:
        poll: {table: jobs, where: row.status == queued}
        steps:
          - let: {lease: fresh()}
          - {update: jobs, key: input.payout, where: row.status == queued, set: {status: running, token: lease}, bookkeeping: true, as: is_claimed}
          - {if: not is_claimed, then: {return: ok}}
          - {call: bank, key: [input.payout, lease], values: {amount: input.amount}}
          - transaction:
              - {update: jobs, key: input.payout, where: row.status == running and row.token == lease, set: {status: sent}, as: is_sent}
              - {if: is_sent, then: {update: carriers, key: input.carrier, where: row.in_flight >= input.amount, set: {in_flight: row.in_flight - input.amount}}}
      requeue:
        poll: {table: jobs, where: row.status == running and expired()}
        steps: {update: jobs, key: input.payout, where: row.status == running, set: {status: queued}, bookkeeping: true}
