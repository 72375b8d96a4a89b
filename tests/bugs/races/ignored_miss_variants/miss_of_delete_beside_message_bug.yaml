# Two requests each publish a credit for one voucher.
# expect shop.redeem/race_freedom: not_proven
topics:
  credits: {fields: {event_id: string, account_id: string}, identity: event_id}
services:
  shop:
    tables:
      vouchers: {key: code, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      redeem:
        request: {fields: {request_id: string, code: string, account_id: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [redeem, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {delete: vouchers, key: input.code}
            - {publish: credits, outbox: events, values: {event_id: input.request_id, account_id: input.account_id}}
runtime:
  operations:
    shop.redeem: {routing: round_robin}
