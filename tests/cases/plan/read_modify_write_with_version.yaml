# The callee compares the version that the caller read.
# expect gateway.edit/race_freedom: proven
services:
  profiles:
    tables:
      users: {key: user_id, columns: {settings: string, version: string}, initial: present}
    operations:
      get:
        request: {fields: {user_id: string}, identity: user_id}
        steps:
          - {read: users, key: input.user_id, as: user}
          - {return: ok, values: {settings: user.settings, version: user.version}}
      put:
        request:
          fields: {request_id: string, user_id: string, settings: string, version: string}
          identity: request_id
        steps:
          - {update: users, key: input.user_id, where: row.version == input.version, set: {settings: input.settings, version: fresh()}, as: is_set}
          - {if: not is_set, then: {fail: conflict}}
  gateway:
    operations:
      edit:
        request: {fields: {request_id: string, user_id: string}, identity: request_id}
        steps:
          - {call: profiles.get, values: {user_id: input.user_id}, as: old}
          - call: profiles.put
            values: {request_id: fresh(), user_id: input.user_id, settings: old.settings, version: old.version}
