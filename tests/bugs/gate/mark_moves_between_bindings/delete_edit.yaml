# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {order_id: string, customer_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      probes: {key: id, columns: {amount: int}, initial: present}
      invoices: {key: id, columns: {total: int}, initial: present}
    operations:
      charge:
        subscribe: orders
        steps:
          - {read: probes, key: input.order_id, as: probe}
          - {read: invoices, key: input.order_id, as: invoice}
          - {call: psp, values: {amount: invoice.total}, bookkeeping: true}
          - {call: psp, key: [input.order_id, 1]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
