# Two customers claim one seat, and both are billed.
# expect app.h/race_freedom: not_proven
services:
  app:
    tables:
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
      seats:
        key: [seat_id]
        columns:
          owner: {optional: string}
        initial: present
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      h:
        request:
          fields:
            event_id: string
            account_id: string
            seat_id: string
            amount:
              int: {min: 1}
          identity: [event_id]
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: not is_first
            then:
            - {return: ok}
          - update: seats
            where: row.owner == null
            set: {owner: input.account_id}
            as: u
            key: [input.seat_id]
          - update: accounts
            set: {balance: row.balance + input.amount}
            key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
