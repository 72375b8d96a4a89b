# A read-only directory maps two aliases to one customer; a one-time fee is keyed by the alias.
# expect psp/once_per: proven
externals:
  directory: {idempotency: read_only}
  psp: {idempotency: by_key, once_per: customer_id}
services:
  billing:
    operations:
      pay:
        request: {fields: {email: string}, identity: email}
        steps:
          - {call: directory, values: {email: input.email}, as: customer}
          - {call: psp, key: customer.id, values: {customer_id: customer.id}}

