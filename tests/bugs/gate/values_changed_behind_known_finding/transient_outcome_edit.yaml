# expect exit: 3
topics:
  orders: {fields: {id: string, kind: [card, invoice]}, identity: id}
externals:
  psp: {idempotency: by_key, transient_outcomes: [unavailable]}
services:
  billing:
    tables:
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - if: input.kind == invoice
            then:
              - {insert: inbox, key: input.id, on_conflict: ignore, as: is_first}
              - {if: is_first, then: {call: psp, key: [fee, input.id]}}
            else: {call: psp, key: input.id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
