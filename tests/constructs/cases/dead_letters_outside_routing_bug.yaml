# expect stock.count/race_freedom: not_proven
# One member handles the orders of a product, but the consumer of their dead letters runs beside it.
topics:
  orders: {fields: {event_id: string, sku: string}, identity: event_id}
  dead_orders: {fields: {event_id: string, sku: string}, identity: event_id}
services:
  stock:
    tables:
      products: {key: sku, columns: {sold: int}, initial: present}
    operations:
      count:
        subscribe: {topic: orders, dead_letters: dead_orders}
        steps: &count
          - {read: products, key: input.sku, as: product}
          - {update: products, key: input.sku, set: {sold: product.sold + 1}}
      count_late: {subscribe: dead_orders, steps: *count}
runtime:
  operations:
    stock.count: {delivery: at_least_once, pool: counters, routing: {key: sku}}
    stock.count_late: {delivery: at_least_once}
  pools:
    counters: {concurrency: 1, handoff: exclusive}
