# The corrected twin of delete_as_check_bug.yaml.
# expect invites.accept/race_freedom: proven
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
        - transaction:
          - {delete: invites, key: input.code, as: is_valid}
          - if: is_valid
            then: {insert: members, key: input.user_id, on_conflict: ignore}
runtime:
  operations:
    invites.accept: {routing: round_robin}
