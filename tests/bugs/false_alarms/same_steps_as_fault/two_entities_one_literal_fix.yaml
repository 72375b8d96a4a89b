# expect accounts.index/idempotency: proven
# expected failure: a faulty design has the same steps
# Two services store different entities under keys with one tenant-independent literal.
topics:
  users: {fields: {user_id: string, name: string}, identity: user_id}
  products: {fields: {product_id: string, name: string}, identity: product_id}
externals:
  store: {idempotency: overwrite}
services:
  accounts:
    operations:
      index: {subscribe: users, steps: {call: store, key: [input.user_id, thumbnail], values: {name: input.name}}}
  catalog:
    operations:
      index: {subscribe: products, steps: {call: store, key: [input.product_id, thumbnail], values: {name: input.name}}}
runtime: {operations: {accounts.index: {delivery: at_least_once}, catalog.index: {delivery: at_least_once}}}
