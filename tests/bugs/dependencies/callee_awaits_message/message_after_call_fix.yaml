# The corrected twin of message_after_call_bug.yaml.
# expect signup.register/recoverability: proven
topics:
  registered:
    fields: {user_id: string}
    identity: [user_id]
services:
  signup:
    operations:
      register:
        request:
          fields: {user_id: string}
          identity: [user_id]
        steps:
        - publish: registered
          values: {user_id: input.user_id}
        - call: billing.subscribe
          values: {user_id: input.user_id}
  billing:
    tables:
      customers:
        key: [user_id]
        columns: {is_subscribed: bool}
        initial: absent
    operations:
      copy:
        subscribe: registered
        steps:
        - insert: customers
          key: input.user_id
          values: {is_subscribed: false}
          on_conflict: ignore
      subscribe:
        request:
          fields: {user_id: string}
          identity: [user_id]
        steps:
        - update: customers
          key: input.user_id
          set: {is_subscribed: true}
          as: found
        - if: not found
          then: {fail: unknown_customer}
runtime:
  operations:
    signup.register: {routing: round_robin}
    billing.copy: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.subscribe: {routing: round_robin}
