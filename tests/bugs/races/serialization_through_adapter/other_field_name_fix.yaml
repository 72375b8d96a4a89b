# The corrected twin of other_field_name_bug.yaml.
# expect fleet.flash/serialization: proven
externals:
  device_api: {idempotency: by_key}
services:
  fleet:
    operations:
      flash:
        request:
          fields: {request_id: string, device_id: string}
          identity: [request_id]
        requires:
          serialization: {key: device_id}
        steps:
        - lock: device
          key: input.device_id
          lifetime: session
          steps:
          - call: device_api
            key: [erase, input.request_id]
            values: {device: input.device_id}
          - call: device_api
            key: [write, input.request_id]
            values: {device: input.device_id}
      reboot:
        request:
          fields: {request_id: string, device_id: string}
          identity: [request_id]
        steps:
        - lock: device
          key: input.device_id
          lifetime: session
          steps:
            call: device_api
            key: [reboot, input.request_id]
            values: {device: input.device_id}
runtime:
  operations:
    fleet.flash: {routing: round_robin}
    fleet.reboot: {routing: round_robin}
  services:
    fleet: {connection_loss: excluded}
  externals:
    device_api: {late_calls: excluded}
