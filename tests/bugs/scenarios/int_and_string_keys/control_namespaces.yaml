# Namespaces tell the numbered batches from the orders.
# The labels are model-labelled.
# expect psp/once_per: proven
# expect billing.charge/recoverability: proven
externals:
  psp: {idempotency: by_key, once_per: id}
services:
  billing:
    operations:
      charge:
        request: {fields: {id: {namespace: orders}}, identity: id}
        steps: {call: psp, key: input.id, values: {kind: order}}
      settle:
        request: {fields: {id: {namespace: batches, type: int}}, identity: id}
        steps: {call: psp, key: input.id, values: {kind: batch}}
