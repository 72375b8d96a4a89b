# A valid invite is refused, and an invalid one is rolled back, so no member is ever added.
# The label is model-labelled.
# expect exit: 3
services:
  invites:
    tables:
      invites:
        key: [code]
        columns: {seen_at: string}
        initial: any
      members:
        key: [user_id]
        initial: absent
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
        - if: not (not is_valid)
          then:
          - {return: invalid}
        - transaction:
          - {insert: members, key: input.user_id, on_conflict: ignore}
          - {delete: invites, key: input.code, as: is_deleted}
          - if: not is_deleted
            then:
            - {return: invalid, rollback: true}
runtime:
  operations:
    invites.accept: {routing: round_robin}
