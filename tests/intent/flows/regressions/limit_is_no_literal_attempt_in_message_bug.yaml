# A second key is used only once a counter has passed a limit that is no literal beside it.
# expect psp/once_per: not_proven
topics:
  jobs: {fields: {order_id: string, attempt: int}, identity: [order_id, attempt]}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      start:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: jobs, values: {order_id: input.order_id, attempt: 1}}
      charge:
        subscribe: jobs
        steps:
          - {if: input.attempt > 3, then: {let: {route: backup}}, else: {let: {route: main}}}
          - call: psp
            key: [route, input.order_id]
            reconciles: true
            on_timeout:
              - {if: input.attempt < 5, then: {publish: jobs, values: {order_id: input.order_id, attempt: input.attempt + 1}}}
runtime: {operations: {billing.charge: {delivery: at_least_once}}}
