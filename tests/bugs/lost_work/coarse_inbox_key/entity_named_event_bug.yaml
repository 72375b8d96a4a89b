# The inbox key is the event, such as a concert, to whose balance each request adds.
# expect shop.post/recoverability: not_proven
services:
  shop:
    tables:
      events:
        key: event_id
        columns: {balance: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      post:
        request:
          fields: {request_id: string, event_id: string, amount: int}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - update: events
            key: input.event_id
            set: {balance: row.balance + input.amount}
