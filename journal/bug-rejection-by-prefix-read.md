# A retry that a read by prefix rejects was proven

- **Found by** the long mode of `test_kernel.py`, with seed 13000639 on 5990add: the kernel had 1,896 states and the interpreter 1,907.
- **Symptom.** A handler of three steps counts its invoice's entries, rejects the request if there is one, and inserts one. Its retry is rejected
  although the work is done, and `recoverability` was proven.
- **Cause.** A rejection denies the work that precedes the attempt's last *decision*. The kernel's list of such steps lacked the read by prefix.
  The interpreter and the solver have it.
- **Method.** The counts first differed at depth 7. Replaying the kernel's paths in the interpreter showed two states that only the kernel merged,
  and they differed in `follows_work`. The first guess, an overwrite of a row that is absent before and after, was wrong.
- **Fix.** `search/lowering/points.py` lists it. The checker version covers that file, so no cached proof returns.
- **Tests.** `tests/bugs/lost_work/rejection_by_prefix_read`, and `test_prefix_read_after_denied_work_has_equal_states`.
