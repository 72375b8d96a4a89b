# A request resends without `expired()`, to a topic of nine subscribing and three publishing services.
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
              values: {command_id: fresh(), payout_id: input.payout_id}
      resend:
        request:
          fields: {payout_id: string}
          identity: payout_id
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
              values: {command_id: fresh(), payout_id: input.payout_id}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: input.command_id
          values: {payout_id: input.payout_id}
  audit_0:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  audit_1:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  audit_2:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  audit_3:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  audit_4:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  audit_5:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  audit_6:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  audit_7:
    operations:
      ignore:
        subscribe: commands
        steps:
        - {return: ok}
  sender_0:
    operations:
      pay:
        request:
          fields: {request_id: string}
          identity: request_id
        steps:
        - publish: commands
          values: {command_id: input.request_id, payout_id: input.request_id}
  sender_1:
    operations:
      pay:
        request:
          fields: {request_id: string}
          identity: request_id
        steps:
        - publish: commands
          values: {command_id: input.request_id, payout_id: input.request_id}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.resend: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_0.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_1.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_2.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_3.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_4.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_5.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_6.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    audit_7.ignore: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
