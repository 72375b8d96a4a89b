# A newer phone number makes a late email address miss.
# expect crm.set_email/recoverability: not_proven
topics:
  emails: {fields: {user_id: string, version: int, email: string}, identity: [user_id, version]}
  phones: {fields: {user_id: string, version: int, phone: string}, identity: [user_id, version]}
services:
  crm:
    tables:
      users: {key: user_id, columns: {email: string, phone: string, version: int}, initial: present}
    operations:
      set_email:
        subscribe: emails
        steps: {update: users, key: input.user_id, where: row.version < input.version, set: {email: input.email, version: input.version}}
      set_phone:
        subscribe: phones
        steps: {update: users, key: input.user_id, where: row.version < input.version, set: {phone: input.phone, version: input.version}}
runtime:
  operations: {crm.set_email: {delivery: at_least_once}, crm.set_phone: {delivery: at_least_once}}
