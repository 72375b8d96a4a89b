# expect exit: 3
externals: {psp: {idempotency: by_key, once_per: order_id}, fees: {idempotency: read_only}}
services: {billing: {operations: {charge: {request: {fields: {order_id: string}, identity: order_id}, steps: [{call: psp, key: input.order_id}, {call: fees, values: {order_id: input.order_id, amount: 5}}]}}}}
runtime: {operations: {billing.charge: {routing: round_robin}}}
