# expect wallet.buy/idempotency: proven
# The factor has more doublings than the lints could expand.
services:
  wallet:
    tables:
      received: {key: purchase_id, bookkeeping: true}
      accounts: {key: account_id, columns: {cents: int}, initial: present, invariant: row.cents >= 0}
    operations:
      buy:
        request: {fields: {purchase_id: string, account_id: string, count: {int: {min: 1}}}, identity: purchase_id}
        steps:
          - transaction:
              - {insert: received, key: input.purchase_id, on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - update: accounts
                key: input.account_id
                where: row.cents >= 250 * input.count
                set: {cents: row.cents - 250 * input.count}
                as: is_paid
              - {if: not is_paid, then: {return: refused, rollback: true, rejected: true}}
