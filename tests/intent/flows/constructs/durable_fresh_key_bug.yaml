# Each run of the activity generates another key.
# expect psp/once_per: disproven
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
          - {call: psp, key: fresh()}
runtime:
  operations:
    trips.run: {routing: round_robin, restarts: excluded}
