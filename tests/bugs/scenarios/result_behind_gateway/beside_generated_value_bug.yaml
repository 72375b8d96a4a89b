# Two cards resolve to one account, and the same reply has a generated value. One credit is lost.
# expect wallet.credit/race_freedom: not_proven
topics:
  loads:
    fields: {load_id: string, card_id: string, amount: int}
    identity: [load_id]
services:
  cards:
    tables:
      cards:
        key: [card_id]
        columns: {account_id: string}
        initial: present
    operations:
      get:
        request:
          fields: {card_id: string}
          identity: [card_id]
        steps:
        - {read: cards, key: input.card_id, as: card}
        - return: ok
          values: {account_id: card.account_id}
  gateway:
    operations:
      get_card:
        request:
          fields: {request_id: string, card_id: string}
          identity: [request_id]
        steps:
        - call: cards.get
          values: {card_id: input.card_id}
          as: reply
        - return: ok
          values: {account_id: reply.account_id, trace_id: fresh()}
  wallet:
    tables:
      inbox:
        key: [load_id]
        columns: {trace_id: string}
        initial: absent
        bookkeeping: true
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: any
    operations:
      credit:
        subscribe: loads
        steps:
        - call: gateway.get_card
          values: {request_id: input.load_id, card_id: input.card_id}
          as: card
        - transaction:
          - {insert: inbox, key: input.load_id, values: {trace_id: card.trace_id}, on_conflict: ignore, as: is_new}
          - {read: accounts, key: card.account_id, as: account}
          - if: is_new and exists(account)
            then:
              update: accounts
              key: card.account_id
              set: {balance: account.balance + input.amount}
runtime:
  operations:
    cards.get: {routing: round_robin}
    gateway.get_card: {routing: round_robin}
    wallet.credit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
