# The job `print` is published before the commit. A fast worker finds no row, and acknowledges it.
# expect manifests.work/recoverability: not_proven
# expected failure: "Enqueuing inside the transaction" is proven if one handler both sends and takes the job
topics:
  jobs: {fields: {manifest_id: string, kind: [create, print]}, identity: [manifest_id, kind]}
externals:
  printer: {idempotency: by_key}
services:
  manifests:
    tables:
      manifests: {key: manifest_id, initial: absent}
    operations:
      work:
        subscribe: jobs
        steps:
          - if: input.kind == create
            then:
              - transaction:
                  - {insert: manifests, key: input.manifest_id, on_conflict: ignore, as: is_new}
                  - if: is_new
                    then: {publish: jobs, values: {manifest_id: input.manifest_id, kind: print}}
            else:
              - {read: manifests, key: input.manifest_id, as: manifest}
              - {if: exists(manifest), then: {call: printer, key: input.manifest_id}}
runtime:
  operations:
    manifests.work: {early_inputs: excluded, delivery: at_least_once, routing: round_robin}
