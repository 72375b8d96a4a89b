# The erased column is the key of a second read, whose row is sent.
# expect shop.move/recoverability: not_proven
externals:
  sms: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      loads: {key: load_id, columns: {driver_id: string}, initial: present}
      drivers: {key: driver_id, columns: {phone: string}, initial: present}
    operations:
      move:
        request: {fields: {load_id: string, driver_id: string}, identity: load_id}
        steps:
          - {read: loads, key: input.load_id, as: load}
          - {read: drivers, key: load.driver_id, as: driver}
          - {update: loads, key: input.load_id, set: {driver_id: input.driver_id}}
          - {call: sms, key: input.load_id, values: {phone: driver.phone}}
