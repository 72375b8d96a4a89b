# expect exit: 3
externals:
  psp: {idempotency: none, once_per: step}
services:
  payments:
    operations:
      charge:
        request: {fields: {id: string}, identity: id}
        steps:
          - lock: order
            key: input.id
            lifetime: session
            steps:
              - {lookup: psp, key: input.id, as: known}
              - {if: not exists(known), then: {call: psp, key: input.id}}
      ping: {request: {fields: {id: string}, identity: id}, steps: {return: ok}}
  wallet:
    operations:
      status: {request: {fields: {id: string, n: int}, identity: id}, steps: {fail: no}}
runtime:
  externals: {psp: {late_calls: excluded}}
  services: {payments: {connection_loss: excluded}, wallet: {connection_loss: excluded}}
