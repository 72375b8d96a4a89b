# One operation copies the balance into a statement. The bank's confirmation then zeroes the balance.
# expect payout.open/race_freedom: not_proven
externals:
  bank: {idempotency: by_key}
topics:
  sales: {fields: {sale_id: string, seller_id: string}, identity: [sale_id]}
  confirmed: {fields: {run_id: string}, identity: [run_id]}
services:
  payout:
    tables:
      balances: {key: [seller_id], columns: {amount: int}, initial: present}
      runs: {key: [run_id], columns: {seller_id: string, amount: int, is_done: bool}, initial: absent}
      inbox: {key: [sale_id], bookkeeping: true, initial: absent}
    operations:
      on_sale:
        subscribe: sales
        steps:
        - transaction:
          - {insert: inbox, key: input.sale_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: balances, key: input.seller_id, set: {amount: row.amount + 5}}
      open:
        request: {fields: {run_id: string, seller_id: string}, identity: [run_id]}
        steps:
        - transaction:
          - {read: balances, key: input.seller_id, as: balance, for_update: true}
          - {insert: runs, key: input.run_id, values: {seller_id: input.seller_id, amount: balance.amount, is_done: false}, on_conflict: ignore}
        - {read: runs, key: input.run_id, as: run}
        - {call: bank, key: input.run_id, values: {amount: run.amount}}
      close:
        subscribe: confirmed
        steps:
        - transaction:
          - {read: runs, key: input.run_id, as: run}
          - {if: not exists(run), then: [{fail: missing}]}
          - {update: runs, key: input.run_id, where: not row.is_done, set: {is_done: true}, as: finished}
          - {if: finished, then: [{update: balances, key: run.seller_id, set: {amount: 0}}]}
runtime:
  operations:
    payout.on_sale: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    payout.open: {routing: round_robin}
    payout.close: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
