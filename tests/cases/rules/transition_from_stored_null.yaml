# A peer can store null, which has no successor.
# expect shop.first/invariants: not_proven
topics:
  inputs:
    fields: {id: string, key: string}
    identity: id
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders:
        key: key
        columns:
          status: [new, paid, sent]
        initial:
          status: [new]
        transitions:
          status:
            new: [sent]
            paid: [sent]
    operations:
      first:
        subscribe: inputs
        steps:
        - transaction:
          - call: psp
            on_timeout:
            - update: orders
              key: input.key
              set: {status: sent}
      second:
        subscribe: inputs
        steps:
        - update: orders
          key: fresh()
          set: {status: null}
