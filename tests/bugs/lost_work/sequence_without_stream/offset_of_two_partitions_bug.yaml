# Each partition numbers its own records, and the provider key has only the offset.
# expect export.send/recoverability: not_proven
topics:
  records: {fields: {partition: string, offset: sequence}, identity: [partition, offset]}
externals:
  archive: {idempotency: by_key}
services:
  export:
    operations:
      send:
        subscribe: records
        steps: {call: archive, key: input.offset}
runtime:
  operations:
    export.send: {delivery: at_least_once, routing: round_robin}
