# The rollback is inverted, so each valid invite is rolled back, and only the loser of a race commits.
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
        - if: not is_valid
          then:
          - {return: invalid}
        - transaction:
          - {insert: members, key: input.user_id, on_conflict: ignore}
          - {delete: invites, key: input.code, as: is_deleted}
          - if: not (not is_deleted)
            then:
            - {return: invalid, rollback: true}
runtime:
  operations:
    invites.accept: {routing: round_robin}
