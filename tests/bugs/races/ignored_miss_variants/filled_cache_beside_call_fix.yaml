# The delete clears a cache that another operation fills.
# expect shop.post/race_freedom: proven
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      cache: {key: account_id, columns: {name: string}}
      accounts: {key: account_id, columns: {name: string}, initial: present}
      posts: {key: post_id, columns: {account_id: string}, initial: absent}
    operations:
      post:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        steps:
        - {insert: posts, key: input.request_id, values: {account_id: input.account_id}, on_conflict: ignore}
        - {delete: cache, key: input.account_id}
        - {call: mailer, key: input.request_id}
      get:
        request: {fields: {account_id: string}, identity: account_id}
        steps:
        - {read: cache, key: input.account_id, as: entry}
        - {if: exists(entry), then: {return: ok}}
        - {read: accounts, key: input.account_id, as: account}
        - {insert: cache, key: input.account_id, values: {name: account.name}, on_conflict: ignore}
runtime:
  operations:
    shop.post: {routing: round_robin}
