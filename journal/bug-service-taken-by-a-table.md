# A component takes a reserved service in two publications

- **Found by.** An independent test of the gate and the policies.
- **Symptom.** A component published a service of another's `owners` with only a table, and then with operations. Both passed, and the owner was refused.
- **Cause.** The rule compared two reports, which locate a service by its operations, and it examined only services that the base lacked.
- **Fix.** The planner tests the files of each publication, and of each submission of a restricted token. A component keeps a service that it had before the policy named an owner.
- **Cost.** Such a publication is now invalid, with the exit code 2, where the policy used to hold it. A service that was taken before stays until its component drops it.
- **Test.** `test_service_of_another_owner_cannot_be_taken_by_a_table` in `tests/service/test_foreign_members.py`
