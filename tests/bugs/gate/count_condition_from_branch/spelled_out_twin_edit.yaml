# expect exit: 3
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1}
externals:
  psp: {idempotency: by_key, once_per: step}
  mail: {idempotency: by_key, once_per: step}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string, big: bool, n: int}, identity: order_id}
        steps:
          - {if: input.big, then: [{call: mail, key: input.order_id, values: {p: input.n > 0}}]}
          - {call: psp, key: input.order_id, counts: {sale.charged: {key: input.order_id, when: input.n > 0 and input.big}}}
