# A sale joins a batch that it read as open, after the close and after the subscriber has paid the sum.
# expect payout.add/race_freedom: not_proven
topics:
  closed: {fields: {batch_id: string}, identity: [batch_id]}
  payouts: {fields: {batch_id: string, total: int}, identity: [batch_id]}
services:
  payout:
    tables:
      batches: {key: [batch_id], columns: {is_open: bool}, initial: present}
      items: {key: [batch_id, sale_id], columns: {amount: int}, initial: absent}
      inbox: {key: [batch_id], bookkeeping: true, initial: absent}
    operations:
      add:
        request: {fields: {sale_id: string, batch_id: string, amount: int}, identity: [sale_id]}
        steps:
        - transaction:
          - {read: batches, key: input.batch_id, as: batch}
          - {if: not batch.is_open, then: [{return: closed}]}
          - {insert: items, key: [input.batch_id, input.sale_id], values: {amount: input.amount}, on_conflict: ignore}
      close:
        request: {fields: {batch_id: string}, identity: [batch_id]}
        steps:
        - transaction:
          - {update: batches, key: input.batch_id, where: row.is_open, set: {is_open: false}, as: moved}
          - {if: moved, then: [{publish: closed, outbox: events, values: {batch_id: input.batch_id}}]}
      total:
        subscribe: closed
        steps:
        - transaction:
          - {insert: inbox, key: input.batch_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {read: items, prefix: input.batch_id, sum: row.amount, as: items_found}
          - {publish: payouts, outbox: events, values: {batch_id: input.batch_id, total: items_found.sum}}
runtime:
  operations:
    payout.add: {routing: round_robin}
    payout.close: {routing: round_robin}
    payout.total: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
