# The delete only clears the cache entry of the written row.
# expect shop.rename/race_freedom: proven
topics:
  credits: {fields: {event_id: string, account_id: string}, identity: event_id}
services:
  shop:
    tables:
      accounts: {key: account_id, columns: {name: string}, initial: present}
      cache: {key: account_id}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      rename:
        request: {fields: {request_id: string, account_id: string, name: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [rename, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: accounts, key: input.account_id, set: {name: input.name}}
            - {delete: cache, key: input.account_id}
            - {publish: credits, outbox: events, values: {event_id: input.request_id, account_id: input.account_id}}
runtime:
  operations:
    shop.rename: {routing: round_robin}
