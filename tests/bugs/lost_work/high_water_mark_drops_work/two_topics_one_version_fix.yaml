# Each column has its own version.
# expect crm.set_email/recoverability: proven
topics:
  emails: {fields: {user_id: string, version: int, email: string}, identity: [user_id, version]}
  phones: {fields: {user_id: string, version: int, phone: string}, identity: [user_id, version]}
services:
  crm:
    tables:
      users: {key: user_id, columns: {email: string, phone: string, version: int, phone_version: int}, initial: present}
    operations:
      set_email:
        subscribe: emails
        steps: {update: users, key: input.user_id, where: row.version < input.version, set: {email: input.email, version: input.version}}
      set_phone:
        subscribe: phones
        steps: {update: users, key: input.user_id, where: row.phone_version < input.version, set: {phone: input.phone, phone_version: input.version}}
runtime:
  operations: {crm.set_email: {delivery: at_least_once}, crm.set_phone: {delivery: at_least_once}}
