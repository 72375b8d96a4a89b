# The only publisher of `purchases` commits a credit first, so the debit cannot overdraw the account.
# expected failure: the subscriber gets a message that its publisher has not sent yet
# expect shop.debit/invariants: proven
topics:
  purchases: {fields: {purchase_id: string, account_id: string}, identity: purchase_id}
services:
  shop:
    tables:
      accounts: {key: account_id, columns: {tokens: int}, initial: {tokens: 0}, invariant: row.tokens >= 0}
      credits: {key: purchase_id, initial: absent, bookkeeping: true}
      debits: {key: purchase_id, initial: absent, bookkeeping: true}
    operations:
      buy:
        request: {fields: {purchase_id: string, account_id: string}, identity: purchase_id}
        steps:
          - transaction:
              - {insert: credits, key: input.purchase_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {tokens: row.tokens + 1}}}
          - {publish: purchases, values: {purchase_id: input.purchase_id, account_id: input.account_id}}
      debit:
        subscribe: purchases
        steps:
          - transaction:
              - {insert: debits, key: input.purchase_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {tokens: row.tokens - 1}}}
runtime:
  operations:
    shop.buy: {routing: round_robin}
    shop.debit: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
