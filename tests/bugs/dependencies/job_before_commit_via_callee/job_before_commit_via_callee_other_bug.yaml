# The scheduler publishes the job while the transaction is still open.
# expect manifests.create/recoverability: not_proven
# expected failure: "Enqueuing inside the transaction" is proven if the worker's read, or the publish, is in a callee
topics:
  jobs: {fields: {manifest_id: string}, identity: manifest_id}
externals:
  printer: {idempotency: by_key}
services:
  scheduler:
    operations:
      enqueue:
        request: {fields: {manifest_id: string}, identity: manifest_id}
        steps: {publish: jobs, values: {manifest_id: input.manifest_id}}
  manifests:
    tables:
      manifests: {key: manifest_id, initial: absent}
    operations:
      create:
        request: {fields: {manifest_id: string}, identity: manifest_id}
        steps:
          - transaction:
              - {insert: manifests, key: input.manifest_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {call: scheduler.enqueue, values: {manifest_id: input.manifest_id}}
      print:
        subscribe: jobs
        steps:
          - {read: manifests, key: input.manifest_id, as: manifest}
          - {if: exists(manifest), then: {call: printer, key: input.manifest_id}}
runtime:
  operations:
    manifests.create: {routing: round_robin}
    manifests.print: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
