# The only publisher sends its identity as `token`.
# expect billing.charge/idempotency: proven
# expected failure: A publisher in the model does not show that the topic has no other.
topics:
  orders: {fields: {id: string, token: string}, identity: id}
  pay: {fields: {id: string, token: string}, identity: id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, values: {id: input.id, token: input.id}}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: input.token}}
  mail:
    operations:
      send:
        subscribe: pay
        steps:
          - {if: input.token == null, then: {return: skipped}}
          - {call: mailer, key: input.id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    mail.send: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
