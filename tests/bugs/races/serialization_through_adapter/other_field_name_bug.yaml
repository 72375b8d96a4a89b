# `reboot` names the device `serial` and takes no lock. Its call lands between the two calls of `flash`.
# expect fleet.flash/serialization: not_proven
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
        - call: fleet.send
          values: {command_id: input.request_id, serial: input.device_id}
      send:
        request:
          fields: {command_id: string, serial: string}
          identity: [command_id]
        steps:
        - call: device_api
          key: [reboot, input.command_id]
          values: {device: input.serial}
runtime:
  operations:
    fleet.flash: {routing: round_robin}
    fleet.reboot: {routing: round_robin}
    fleet.send: {routing: round_robin}
  services:
    fleet: {connection_loss: excluded}
  externals:
    device_api: {late_calls: excluded}
