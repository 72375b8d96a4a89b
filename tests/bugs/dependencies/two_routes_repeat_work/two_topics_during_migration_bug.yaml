# During a migration each deposit is published on both topics with separate identifiers, and both are consumed.
# expect portal.deposit/idempotency: not_proven
topics:
  deposits_v1:
    fields: {event_id: string, account_id: string}
    identity: [event_id]
  deposits_v2:
    fields: {event_id: string, account_id: string}
    identity: [event_id]
services:
  portal:
    tables:
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      deposit:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - publish: deposits_v1
            outbox: events
            values: {event_id: fresh(), account_id: input.account_id}
          - publish: deposits_v2
            outbox: events
            values: {event_id: fresh(), account_id: input.account_id}
  ledger:
    tables:
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      post_v1:
        subscribe: deposits_v1
        steps:
        - transaction:
          - insert: inbox
            key: [input.event_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + 1}
      post_v2:
        subscribe: deposits_v2
        steps:
        - transaction:
          - insert: inbox
            key: [input.event_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + 1}
runtime:
  operations:
    portal.deposit: {routing: round_robin}
    ledger.post_v1: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    ledger.post_v2: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
