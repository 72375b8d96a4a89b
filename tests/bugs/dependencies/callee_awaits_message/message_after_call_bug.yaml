# The callee fails until it has the user, whose message is published only after the callee returns.
# expect signup.register/recoverability: not_proven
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
        - call: billing.subscribe
          values: {user_id: input.user_id}
        - publish: registered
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
