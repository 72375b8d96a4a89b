# The insert omits a column that is not `optional`, and another handler adds to it.
# expect shop.count/recoverability: not_proven
topics:
  visits: {fields: {event_id: string, user_id: string}, identity: event_id}
services:
  shop:
    tables:
      users: {key: user_id, columns: {visits: int}, initial: absent}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      register:
        request: {fields: {user_id: string}, identity: user_id}
        steps: {insert: users, key: input.user_id, on_conflict: ignore}
      count:
        subscribe: visits
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: users, key: input.user_id, set: {visits: row.visits + 1}}}
runtime:
  operations:
    shop.count: {delivery: at_least_once, early_inputs: excluded}
