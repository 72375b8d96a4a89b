# A statement lists two balances from either side of a transfer.
# expect app.report/race_freedom: not_proven
topics:
  statements:
    fields: {statement_id: string, total: int, held: int}
    identity: [statement_id]
services:
  app:
    tables:
      wallets:
        key: [wallet_id]
        columns: {amount: int}
        initial: present
      holds:
        key: [wallet_id]
        columns: {amount: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      hold:
        request:
          fields: {request_id: string, wallet_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [hold, input.request_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: wallets
            key: input.wallet_id
            set: {amount: row.amount - 1}
          - update: holds
            key: input.wallet_id
            set: {amount: row.amount + 1}
      report:
        request:
          fields: {statement_id: string, wallet_id: string}
          identity: [statement_id]
        steps:
        - transaction:
          - insert: inbox
            key: [report, input.statement_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - {read: wallets, key: input.wallet_id, as: w}
          - {read: holds, key: input.wallet_id, as: h}
          - publish: statements
            outbox: events
            values: {statement_id: input.statement_id, total: w.amount, held: h.amount}
          isolation: read_committed
runtime:
  operations:
    app.hold: {routing: round_robin, delivery: at_least_once}
  topics:
    statements: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
