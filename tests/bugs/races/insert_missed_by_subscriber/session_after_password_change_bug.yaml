# A login verifies the old password and creates a session in another service after the change has revoked all.
# expect sessions.create/race_freedom: not_proven
services:
  sessions:
    tables:
      sessions: {key: [user_id], columns: {token: {optional: string}}, initial: present}
      inbox: {key: [login_id], bookkeeping: true, initial: absent}
      revocations: {key: [change_id], bookkeeping: true, initial: absent}
    operations:
      create:
        request: {fields: {login_id: string, user_id: string}, identity: [login_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.login_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: sessions, key: input.user_id, set: {token: input.login_id}}
      revoke:
        request: {fields: {change_id: string, user_id: string}, identity: [change_id]}
        steps:
        - transaction:
          - {insert: revocations, key: input.change_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: sessions, key: input.user_id, set: {token: null}}
  auth:
    tables:
      users: {key: [user_id], columns: {hash: string}, initial: present}
      changes: {key: [change_id], initial: absent, bookkeeping: true}
    operations:
      login:
        request: {fields: {login_id: string, user_id: string, hash: string}, identity: [login_id]}
        steps:
        - {read: users, key: input.user_id, as: user}
        - {if: user.hash != input.hash, then: [{return: denied}]}
        - {call: sessions.create, values: {login_id: input.login_id, user_id: input.user_id}}
      change_password:
        request: {fields: {change_id: string, user_id: string, hash: string}, identity: [change_id]}
        steps:
        - transaction:
          - {insert: changes, key: input.change_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: [{update: users, key: input.user_id, set: {hash: input.hash}}]}
        - {call: sessions.revoke, values: {change_id: input.change_id, user_id: input.user_id}}
runtime:
  operations:
    sessions.create: {routing: round_robin}
    sessions.revoke: {routing: round_robin}
    auth.login: {routing: round_robin}
    auth.change_password: {routing: round_robin}
