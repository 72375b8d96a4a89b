# The correct twin of threshold_read_by_subscriber_bug.yaml.
# expect loyalty.add/race_freedom: proven
externals:
  gifts: {idempotency: by_key}
topics:
  counted: {fields: {order_id: string, user_id: string, total: int}, identity: [order_id]}
services:
  loyalty:
    tables:
      counts: {key: [user_id], columns: {total: int}, initial: present}
      inbox: {key: [order_id], bookkeeping: true, initial: absent}
    operations:
      add:
        request: {fields: {order_id: string, user_id: string}, identity: [order_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: counts, key: input.user_id, set: {total: row.total + 1}}
          - {read: counts, key: input.user_id, as: count}
          - {publish: counted, outbox: events, values: {order_id: input.order_id, user_id: input.user_id, total: count.total}}
      reward:
        subscribe: counted
        steps:
        - {if: input.total == 10, then: [{call: gifts, key: input.order_id}]}
runtime:
  operations:
    loyalty.add: {routing: round_robin}
    loyalty.reward: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
