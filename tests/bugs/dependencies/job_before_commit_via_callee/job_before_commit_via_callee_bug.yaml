# The job is published before the commit. A fast worker finds no row, and acknowledges the job.
# expect manifests.create/recoverability: not_proven
# expected failure: "Enqueuing inside the transaction" is proven if the worker's read, or the publish, is in a callee
topics:
  jobs: {fields: {manifest_id: string}, identity: manifest_id}
externals:
  printer: {idempotency: by_key}
services:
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
                  - {publish: jobs, values: {manifest_id: input.manifest_id}}
      on_job:
        subscribe: jobs
        steps: {call: manifests.print, values: {manifest_id: input.manifest_id}}
      print:
        request: {fields: {manifest_id: string}, identity: manifest_id}
        steps:
          - {read: manifests, key: input.manifest_id, as: manifest}
          - {if: exists(manifest), then: {call: printer, key: input.manifest_id}}
runtime:
  operations:
    manifests.create: {routing: round_robin}
    manifests.on_job: {delivery: at_least_once, routing: round_robin}
