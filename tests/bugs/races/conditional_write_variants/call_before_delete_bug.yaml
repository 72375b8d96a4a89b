# Both requests find the invitation by an update, and both pay before either deletes it.
# expect invites.accept/race_freedom: not_proven
externals:
  bank: {idempotency: by_key}
services:
  invites:
    tables:
      invites:
        key: [code]
        columns: {seen_at: string}
        initial: any
    operations:
      accept:
        request:
          fields: {user_id: string, code: string}
          identity: [user_id]
        steps:
        - update: invites
          key: input.code
          set: {seen_at: fresh()}
          as: is_valid
          bookkeeping: true
        - if: not is_valid
          then: {return: invalid}
        - {call: bank, key: input.user_id}
        - {delete: invites, key: input.code, as: is_deleted}
        - if: not is_deleted
          then: {return: invalid}
runtime:
  operations:
    invites.accept: {routing: round_robin}
