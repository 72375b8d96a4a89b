# The workflow records the key before the activity.
# expect psp/once_per: proven
externals:
  psp: {idempotency: by_key, once_per: id}
services:
  trips:
    operations:
      run:
        durable: true
        request: {fields: {id: string}, identity: id}
        steps:
          - let: {token: fresh()}
          - {call: psp, key: token}
runtime:
  operations:
    trips.run: {routing: round_robin, restarts: excluded}
