# expect studio.print/recoverability: not_disproven
# Only a return of the consumer settles a dead letter.
topics:
  prints: {fields: {order_id: string}, identity: order_id}
  dead_prints: {fields: {order_id: string}, identity: order_id}
externals:
  refunds: {idempotency: by_key, once_per: order_id}
services:
  studio:
    tables:
      orders: {key: order_id, columns: {status: [paid, printed, failed]}, initial: {status: paid}}
    operations:
      print:
        subscribe: {topic: prints, dead_letters: dead_prints}
        steps:
          - {update: orders, key: input.order_id, where: row.status == paid, set: {status: printed}}
      give_up:
        subscribe: dead_prints
        steps:
          - {update: orders, key: input.order_id, where: row.status != printed, set: {status: failed}, as: has_failed}
          - {if: not has_failed, then: {return: ok}}
          - {call: refunds, key: input.order_id}
runtime:
  operations:
    studio.print: {delivery: at_least_once, routing: round_robin}
    studio.give_up: {delivery: at_least_once, routing: round_robin}
