# The event is published before the commit, and a forwarder turns it into the job.
# expect manifests.create/recoverability: not_proven
# expected failure: "Enqueuing inside the transaction" is proven if one handler both sends and takes the job
topics:
  created: {fields: {manifest_id: string}, identity: manifest_id}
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
              - {if: is_new, then: {publish: created, values: {manifest_id: input.manifest_id}}}
      schedule:
        subscribe: created
        steps: {publish: jobs, values: {manifest_id: input.manifest_id}}
      print:
        subscribe: jobs
        steps:
          - {read: manifests, key: input.manifest_id, as: manifest}
          - {if: exists(manifest), then: {call: printer, key: input.manifest_id}}
runtime:
  operations:
    manifests.create: {routing: round_robin}
    manifests.schedule: {delivery: at_least_once, routing: round_robin}
    manifests.print: {delivery: at_least_once, routing: round_robin}
