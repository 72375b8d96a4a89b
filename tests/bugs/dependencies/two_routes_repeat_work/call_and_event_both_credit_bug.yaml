# One request reaches the ledger by a call and by an event, which use separate inboxes.
# expect portal.top_up/idempotency: not_proven
topics:
  credited:
    fields: {request_id: string, wallet_id: string}
    identity: [request_id]
services:
  portal:
    operations:
      top_up:
        request:
          fields: {request_id: string, wallet_id: string}
          identity: [request_id]
        steps:
        - publish: credited
          values: {request_id: input.request_id, wallet_id: input.wallet_id}
        - call: wallet.credit
          values: {request_id: input.request_id, wallet_id: input.wallet_id}
          on_timeout: []
          reconciles: true
  wallet:
    tables:
      wallets:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
      requests:
        key: [request_id]
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      credit:
        request:
          fields: {request_id: string, wallet_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: requests, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: wallets
              key: input.wallet_id
              set: {balance: row.balance + 1}
      on_credited:
        subscribe: credited
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: wallets
            key: input.wallet_id
            set: {balance: row.balance + 1}
runtime:
  operations:
    portal.top_up: {routing: round_robin}
    wallet.credit: {routing: round_robin}
    wallet.on_credited: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
