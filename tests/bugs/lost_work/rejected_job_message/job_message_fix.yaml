# The corrected twin of job_message_bug.yaml.
# expect cloud.create/recoverability: proven
topics:
  jobs:
    fields: {vm_id: string}
    identity: [vm_id]
externals:
  quota:
    idempotency: by_key
    outcomes: [ok, exceeded]
    failed_outcomes: exceeded
  hypervisor: {idempotency: by_key}
services:
  cloud:
    operations:
      create:
        request:
          fields: {vm_id: string}
          identity: [vm_id]
        steps:
        - {call: quota, key: input.vm_id, as: check}
        - if: check.outcome == exceeded
          then: {return: exceeded, rejected: true}
        - publish: jobs
          values: {vm_id: input.vm_id}
      start:
        subscribe: jobs
        steps:
        - {call: hypervisor, key: input.vm_id}
runtime:
  operations:
    cloud.create: {routing: round_robin}
    cloud.start: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
