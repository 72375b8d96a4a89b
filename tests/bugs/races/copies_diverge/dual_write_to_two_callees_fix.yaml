# One lock covers both calls.
# expect portal.change/race_freedom: proven
services:
  portal:
    operations:
      change:
        request:
          fields: {request_id: string, account_id: string, plan: string}
          identity: [request_id]
        steps:
        - lock: account
          key: input.account_id
          lifetime: session
          steps:
          - call: billing.set_plan
            values: {request_id: input.request_id, account_id: input.account_id, plan: input.plan}
          - call: access.set_plan
            values: {request_id: input.request_id, account_id: input.account_id, plan: input.plan}
  billing:
    tables:
      plans:
        key: [account_id]
        columns: {plan: string}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      set_plan:
        request:
          fields: {request_id: string, account_id: string, plan: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: plans
            key: input.account_id
            set: {plan: input.plan}
  access:
    tables:
      plans:
        key: [account_id]
        columns: {plan: string}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      set_plan:
        request:
          fields: {request_id: string, account_id: string, plan: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: plans
            key: input.account_id
            set: {plan: input.plan}
runtime:
  operations:
    portal.change: {routing: round_robin}
    billing.set_plan: {routing: round_robin, late_calls: excluded}
    access.set_plan: {routing: round_robin, late_calls: excluded}
  services:
    portal: {connection_loss: excluded}
