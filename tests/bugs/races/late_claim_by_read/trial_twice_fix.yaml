# The corrected twin of trial_twice_bug.yaml.
# expect saas.start_trial/race_freedom: proven
externals:
  provisioner: {idempotency: by_key}
services:
  saas:
    tables:
      orgs:
        key: [org_id]
        columns: {trial_count: int}
        initial: present
    operations:
      start_trial:
        request:
          fields: {request_id: string, org_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - {read: orgs, key: input.org_id, for_update: true, as: org}
          - if: org.trial_count > 0
            then: {return: used}
          - {call: provisioner, key: input.org_id}
          - update: orgs
            key: input.org_id
            set: {trial_count: 1}
runtime:
  operations:
    saas.start_trial: {routing: round_robin}
  services:
    saas: {connection_loss: excluded}
