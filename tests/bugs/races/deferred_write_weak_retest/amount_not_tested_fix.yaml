# The debit compares the amount.
# expect ads.bid/race_freedom: proven
topics: {spends: {fields: {spend_id: string, campaign: string, amount: int}, identity: spend_id}}
services:
  ads:
    tables:
      budgets: {key: campaign, columns: {left: int, is_active: bool}, initial: present}
      seen: {key: spend_id, initial: absent, bookkeeping: true}
    operations:
      bid:
        request: {fields: {spend_id: string, campaign: string, amount: int}, identity: spend_id}
        steps:
          - {read: budgets, key: input.campaign, as: budget}
          - {if: budget.left >= input.amount, then: {publish: spends, values: {spend_id: input.spend_id, campaign: input.campaign, amount: input.amount}}}
      debit:
        subscribe: spends
        steps:
          - transaction:
              - {insert: seen, key: input.spend_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: budgets, key: input.campaign, where: row.left >= input.amount, set: {left: row.left - input.amount}}}
runtime:
  operations:
    ads.debit: {delivery: at_least_once}
