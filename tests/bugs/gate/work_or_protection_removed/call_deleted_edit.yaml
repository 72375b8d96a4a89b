# expect exit: 3
externals: {psp: {idempotency: by_key, once_per: order_id}, carrier: {idempotency: by_key, once_per: order_id}}
services: {billing: {operations: {charge: {request: {fields: {order_id: string}, identity: order_id}, steps: [{call: psp, key: input.order_id}]}}}}
runtime: {operations: {billing.charge: {routing: round_robin}}}
