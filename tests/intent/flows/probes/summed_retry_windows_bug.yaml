# Each retry window is shorter than the retention of the key, but their sum is not.
# expect psp/once_per: not_proven
topics:
  due:
    fields: {i: string}
    identity: i
externals:
  psp: {idempotency: by_key, once_per: i, retention: 24h}
runtime:
  operations:
    a.bill: {retry_window: 1h}
    b.pay: {retry_window: 23h, delivery: at_least_once}
    m.relay: {retry_window: 2h}
services:
  a:
    operations:
      bill:
        request:
          fields: {i: string}
          identity: [i]
        steps:
        - call: m.relay
          values: {i: input.i}
  m:
    operations:
      relay:
        request:
          fields: {i: string}
          identity: [i]
        steps:
        - publish: due
          values: {i: input.i}
  b:
    operations:
      pay:
        subscribe: due
        steps:
        - {call: psp, key: input.i}
