# A copy adds trusted members to another component's declaration

- **Found by.** An independent test of the gate and the policies.
- **Symptom.** A component that never calls `psp` published a copy of it with `unique_results`, and another component's lost ledger entry became proven. A copy with `once_per: step` also kept the owner from declaring its own `once_per`.
- **Cause.** A copy may omit `once_per`, `unique_results`, `open` and a `namespace`, and the linker takes the union. The rules of ownership listed what a copy may *not* add: fields, `accept` and `bounds`.
- **Fix.** `foreign_members.py` refuses each member that the linker lets a copy omit, unless the other declaration or the component's own files in the head have it. It takes that list from the linker, so a new such member is refused too.
  If the head has both copies, nothing records which is the owner's. Either may then add a named `once_per`, which only demands more, and anything else needs the project's scope or the policy's `owners`.
  An independent test broke the first version twice: two pending copies vouched for each other, so only what the *head* declares now counts; and a kept copy could not adopt the owner's member.
- **Cost.** A component can no longer supply `once_per` or a `namespace` for a declaration that another published first. The owner must declare it.
- **Test.** `tests/service/test_foreign_members.py`
