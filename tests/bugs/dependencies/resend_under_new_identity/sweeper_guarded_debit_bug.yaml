# Faulty variant (model-labelled) of r14: sweeper resends a reservation under a new message identifier
# expect app.h/idempotency: not_proven
topics:
  pay:
    fields:
      message_id: string
      event_id: string
      amount:
        int: {min: 1}
    identity: [message_id]
services:
  app:
    tables:
      jobs:
        key: [event_id]
        columns:
          state: [queued, running, done]
          amount: int
        initial: absent
    operations:
      h:
        request:
          fields:
            event_id: string
            amount:
              int: {min: 1}
          identity: [event_id]
        steps:
        - transaction:
          - insert: jobs
            values: {state: queued, amount: input.amount}
            on_conflict: ignore
            as: n
            key: [input.event_id]
          - if: n
            then:
            - publish: pay
              outbox: o
              values: {message_id: fresh(), event_id: input.event_id, amount: input.amount}
      w:
        poll: {table: jobs, where: row.state == queued and expired()}
        steps:
        - transaction:
          - update: jobs
            where: row.state == queued
            set: {state: running}
            as: u
            key: [input.event_id]
          - if: u
            then:
            - publish: pay
              outbox: o
              values: {message_id: fresh(), event_id: input.event_id, amount: input.amount}
  b:
    tables:
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      c:
        subscribe: pay
        steps:
        - transaction:
          - insert: inbox
            key: [input.message_id]
            on_conflict: ignore
            as: n
          - if: n
            then:
            - update: accounts
              set: {balance: row.balance - input.amount}
              key: [house]
              where: row.balance >= input.amount
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    app.w: {routing: round_robin}
    b.c: {routing: round_robin, delivery: at_least_once}
