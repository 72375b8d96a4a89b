# A correct design: the callee only reads, so a rejected order has had no effect.
# expect shop.place/recoverability: not_disproven
# expected failure: A caller that reads what its callee wrote is disproven by an execution that cannot happen
externals:
  psp: {idempotency: by_key}
services:
  customers:
    tables:
      customers: {key: customer_id, columns: {is_blocked: bool}, initial: present}
    operations:
      get:
        request: {fields: {customer_id: string}, identity: customer_id}
        steps:
          - {read: customers, key: input.customer_id, as: c}
          - {if: c.is_blocked, then: {return: blocked}}
  shop:
    operations:
      place:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps:
          - {call: customers.get, values: {customer_id: input.customer_id}, as: c}
          - {if: c.outcome == blocked, then: {return: refused, rejected: true}}
          - {call: psp, key: input.order_id}
