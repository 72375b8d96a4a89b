# A customer never equals a merchant.
# The labels are model-labelled.
# expect bank.move/recoverability: proven
services:
  bank:
    operations:
      move:
        request: {fields: {id: string, customer: {namespace: customers}, merchant: {namespace: merchants}}, identity: id}
        steps:
          - {lock: account, key: input.customer, lifetime: session, steps: {lock: account, key: input.merchant, lifetime: session, steps: {call: psp, key: input.id}}}
externals:
  psp: {idempotency: by_key, once_per: step}
runtime: {services: {bank: {lock_wait: unbounded}}}
