# The inbox key is the kind of the event.
# expect shop.post/recoverability: not_proven
topics:
  post_events:
    fields:
      event_id: string
      kind: [sale, refund]
      account_id: string
      amount: int
    identity: [event_id]
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      post:
        subscribe: post_events
        steps:
        - transaction:
          - {insert: inbox, key: input.kind, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + input.amount}
runtime:
  operations:
    shop.post: {delivery: at_least_once, early_inputs: excluded}
