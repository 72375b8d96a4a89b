# A subscriber counts two messages that a literal tells apart.
# expect payouts.pay/idempotency: proven
topics:
  commands:
    fields:
      command_id: string
      payout_id: string
      kind: [receipt, reminder]
    identity: [command_id]
externals:
  bank: {idempotency: by_key}
services:
  payouts:
    tables:
      payouts:
        key: [payout_id]
        columns:
          status: [sent, resent]
        initial: absent
    operations:
      pay:
        request:
          fields: {payout_id: string}
          identity: [payout_id]
        steps:
        - transaction:
          - insert: payouts
            key: input.payout_id
            values: {status: sent}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id, kind: receipt}
      resend:
        poll: {table: payouts, where: row.status == sent and expired()}
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == sent
            set: {status: resent}
            as: is_mine
          - if: is_mine
            then:
              publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id, kind: reminder}
  gateway:
    tables:
      inbox:
        key: [kind, id]
        initial: absent
        bookkeeping: true
      wallets:
        key: id
        columns: {balance: int}
        initial: present
    operations:
      send:
        subscribe: commands
        steps:
        - transaction:
          - insert: inbox
            key: [input.kind, input.command_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              update: wallets
              key: input.payout_id
              set: {balance: row.balance + 1}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.resend: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
