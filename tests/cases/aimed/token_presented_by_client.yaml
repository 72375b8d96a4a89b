# A client presents the generated token that it was mailed, twice.
# expect accounts.redeem/idempotency: not_proven
externals:
  credits: {idempotency: none}
services:
  accounts:
    tables:
      invites: {key: user_id, columns: {token: string}, initial: absent}
    operations:
      invite:
        request: {fields: {user_id: string}, identity: user_id}
        steps: {insert: invites, key: input.user_id, values: {token: fresh()}, on_conflict: ignore}
      redeem:
        request: {fields: {user_id: string, token: string}, identity: [user_id, token]}
        steps:
          - {read: invites, key: input.user_id, as: invite}
          - {if: invite.token == input.token, then: {call: credits}}
