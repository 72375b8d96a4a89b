# The repair of: three payouts of at most 40 pass their limit, after an opening on the same topic.
# expect payout/invariants: proven
topics:
  events: {fields: {event_id: string, account_id: string, kind: [opened, claimed], amount: {int: {min: 1, max: 40}}}, identity: event_id}
flows:
  payout: {key: account_id, counters: [paid], invariant: row.paid <= 100, bounds: {inputs: 3}}
services:
  billing:
    tables:
      accounts: {key: account_id, columns: {paid: int}, initial: absent}
      inbox: {key: event_id, initial: absent}
    operations:
      apply:
        subscribe: events
        steps:
          - {if: input.kind == opened, then: [{insert: accounts, key: input.account_id, values: {paid: 0}, on_conflict: ignore}, {return: ok}]}
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: accounts, key: input.account_id, where: row.paid + input.amount <= 100, set: {paid: row.paid + input.amount}, counts: {payout.paid: {key: input.account_id, amount: input.amount}}}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
