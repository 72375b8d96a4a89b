# Why 771f902 proved more of a company than 200e1448

An independent test saw about 400 more proofs of a full company with the older release. To find the cause, both
releases checked one company of the generator of 771f902 (`--scale 0.15 --seed 3`), and we grouped the obligations
that only the older one proves by their root cause. Both disprove 19. The older one proves 1,278, the newer 1,131.

| Cause of the unknown in 200e1448 | Obligations | Root causes |
|---|---|---|
| Two senders can use one identity for different values | 77 | 7 |
| `shared-amount` | 28 | 28 |
| `ignored-miss` | 13 | 13 |
| A key lacks the identity, so a second input passes for a duplicate | 10 | 10 |
| `early-call` | 9 | 9 |
| `guarded-amount` | 6 | 6 |
| Work goes on after a declined call | 3 | 3 |
| `unjoined-sender` | 1 | 1 |

None of the 147 is due to a limit, a deadline or a weaker rule. Each is a premise or a check that 771f902 lacked, and
its reason names the declaration that resolves it. So the difference is the price of refusing proofs that the model
does not support, and a faster checker wins none of them back. The comparison at full scale was not repeated.
