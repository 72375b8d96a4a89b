# The gateway asks for the stored key, which the sweeper replaces.
# expect payouts.pay/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string, payout_id: string}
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
          command_id: string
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
            values: {status: sent, command_id: fresh()}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id}
      resend:
        poll: {table: payouts, where: row.status == sent and expired()}
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == sent
            set: {status: resent, command_id: fresh()}
            as: is_mine
          - if: is_mine
            then:
              publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id}
      get_key:
        request:
          fields: {payout_id: string}
          identity: payout_id
        steps:
        - {read: payouts, key: input.payout_id, as: payout}
        - if: not exists(payout)
          then: {fail: missing}
        - return: ok
          values: {key: payout.command_id}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: payouts.get_key
          values: {payout_id: input.payout_id}
          as: stored
        - call: bank
          key: stored.key
          values: {payout_id: input.payout_id}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.resend: {routing: round_robin}
    payouts.get_key: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
