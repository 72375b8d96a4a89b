# A top-up is identified by `request_id`, and deduplicated by card.
# expect app.topup/recoverability: not_proven
services:
  app:
    tables:
      wallets:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      topup:
        request:
          fields:
            request_id: string
            card_id: string
            wallet_id: string
            amount:
              int: {min: 1}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.card_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: wallets
            key: input.wallet_id
            set: {balance: row.balance + input.amount}
runtime:
  operations:
    app.topup: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
