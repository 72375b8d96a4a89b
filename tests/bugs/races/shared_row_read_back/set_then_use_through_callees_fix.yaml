# Each request has its own draft.
# expect portal.pay/race_freedom: proven
externals:
  bank: {idempotency: by_key}
services:
  portal:
    operations:
      pay:
        request:
          fields: {request_id: string, account_id: string, iban: string}
          identity: [request_id]
        steps:
        - call: payouts.set_payee
          values: {request_id: input.request_id, account_id: input.account_id, iban: input.iban}
        - call: payouts.send
          values: {request_id: input.request_id, account_id: input.account_id}
  payouts:
    tables:
      drafts:
        key: [request_id]
        columns: {iban: string}
        initial: present
      transfers:
        key: [request_id]
        columns: {iban: string}
        initial: absent
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      set_payee:
        request:
          fields: {request_id: string, account_id: string, iban: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: drafts
            key: input.request_id
            set: {iban: input.iban}
      send:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - {read: drafts, key: input.request_id, as: draft}
        - insert: transfers
          key: input.request_id
          values: {iban: draft.iban}
          on_conflict: ignore
        - {read: transfers, key: input.request_id, as: transfer}
        - call: bank
          key: input.request_id
          values: {iban: transfer.iban}
runtime:
  operations:
    portal.pay: {routing: round_robin}
    payouts.set_payee: {routing: round_robin}
    payouts.send: {routing: round_robin}
