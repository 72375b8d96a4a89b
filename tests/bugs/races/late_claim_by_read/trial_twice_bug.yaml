# Two requests pass the check in the first transaction, and both provision.
# expect saas.start_trial/race_freedom: not_proven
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
          - {call: provisioner, key: input.request_id}
        - transaction:
          - {read: orgs, key: input.org_id, for_update: true, as: again}
          - if: again.trial_count == 0
            then:
              update: orgs
              key: input.org_id
              set: {trial_count: 1}
runtime:
  operations:
    saas.start_trial: {routing: round_robin}
