# A literal tells the numbered batches from the orders.
# The labels are model-labelled.
# expect psp/once_per: proven
# expect billing.charge/recoverability: proven
externals:
  psp: {idempotency: by_key, once_per: [kind, id]}
services:
  billing:
    operations:
      charge:
        request: {fields: {id: string}, identity: id}
        steps: {call: psp, key: [order, input.id], values: {kind: order}}
      settle:
        request: {fields: {id: int}, identity: id}
        steps: {call: psp, key: [batch, input.id], values: {kind: batch}}
