# Correct counterpart of: Patches of different columns share one version.
# expect app.patch/recoverability: proven
topics:
  patch_events:
    fields:
      event_id: string
      shipment_id: string
      seq: sequence
      kind: [place, mass]
      value: string
    identity: [event_id]
services:
  app:
    tables:
      shipments:
        key: [shipment_id]
        columns: {seq: int, weight_seq: int, address: string, weight: string}
        initial: {seq: 0, weight_seq: 0}
    operations:
      patch:
        subscribe: patch_events
        steps:
        - if: input.kind == place
          then:
          - update: shipments
            key: input.shipment_id
            where: row.seq < input.seq
            set: {seq: input.seq, address: input.value}
          else:
          - update: shipments
            key: input.shipment_id
            where: row.weight_seq < input.seq
            set: {weight_seq: input.seq, weight: input.value}
runtime:
  operations:
    app.patch: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    patch_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
