# Write, then read the replica and send.
# expect shop.put/recoverability: not_proven
externals:
  mail: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      t:
        key: c
        columns: {addr: string}
        initial: present
    operations:
      put:
        request:
          fields: {c: string, addr: string}
          identity: c
        steps:
        - update: t
          key: input.c
          set: {addr: input.addr}
        - {read: t, key: input.c, lagging: true, as: r}
        - call: mail
          key: input.c
          values: {addr: r.addr}
runtime:
  operations:
    shop.put: {routing: round_robin}
