# expect exit: 3
externals: {psp: {idempotency: by_key, once_per: order_id}, psp2: {idempotency: by_key, once_per: step}}
services: {billing: {operations: {charge: {request: {fields: {order_id: string}, identity: order_id}, steps: [{call: psp, key: input.order_id}, {call: psp2, key: [shop, input.order_id]}]}}}}
runtime: {operations: {billing.charge: {routing: round_robin}}}
