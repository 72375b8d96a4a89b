# The callee catches a conflict, and answers `taken` only if it then finds the row of another owner.
# expect shop.sign_up/recoverability: proven
externals:
  mailer: {idempotency: by_key}
services:
  users:
    tables:
      names: {key: name, columns: {user_id: string}}
    operations:
      claim:
        request: {fields: {user_id: string, name: string}, identity: user_id}
        steps:
          - insert: names
            key: input.name
            values: {user_id: input.user_id}
            on_error:
              - {read: names, key: input.name, as: holder}
              - {if: not exists(holder), then: {fail: error}}
              - {if: holder.user_id != input.user_id, then: {return: taken, rejected: true}}
  shop:
    operations:
      sign_up:
        request: {fields: {user_id: string, name: string}, identity: user_id}
        steps:
          - {call: users.claim, values: {user_id: input.user_id, name: input.name}, as: claim}
          - {if: claim.outcome == taken, then: {return: taken}}
          - {call: mailer, key: input.user_id}
