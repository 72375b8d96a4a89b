# The correct twin of payout_resets_balance_via_callee_bug.yaml.
# expect payout.run/race_freedom: proven
externals:
  bank: {idempotency: by_key}
topics:
  sales: {fields: {sale_id: string, seller_id: string}, identity: [sale_id]}
services:
  ledger:
    tables:
      balances: {key: [seller_id], columns: {amount: int}, initial: present}
      runs: {key: [run_id], columns: {amount: int}, initial: absent}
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
          - {insert: runs, key: input.run_id, values: {amount: balance.amount}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: [{update: balances, key: input.seller_id, set: {amount: 0}}]}
          - {read: runs, key: input.run_id, as: run}
          - {return: ok, values: {amount: run.amount}}
  payout:
    operations:
      run:
        request: {fields: {run_id: string, seller_id: string}, identity: [run_id]}
        steps:
        - {call: ledger.open, as: opened, values: {run_id: input.run_id, seller_id: input.seller_id}}
        - {call: bank, key: input.run_id, values: {amount: opened.amount}}
runtime:
  operations:
    ledger.on_sale: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    ledger.open: {routing: round_robin}
    payout.run: {routing: round_robin}
