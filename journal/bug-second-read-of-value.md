# Two reads of one cell gave one input two values

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A handler paid the amount that it had read, and recorded the current one. A refund used a newer price than its charge. Both were proven.
- **Cause.** `mixed-values` needed one variable in both steps, and exempted each step that has a compensation.
- **Fix.** A step shares variables with its compensation, and a `by_key` call with any later step. Serial runs compare two steps that take one cell from different statements.
- **Options.** A crash right after the first read was meant to stand for a pause, but that query missed the payout within one transaction, and made `buy_shipping_label_fix` unknown, whose row lock lasts until its claim commits. The steps that have taken effect by then are now derived from the handler.
- **Cost.** Two reads give unknown, also if runtime facts keep the two operations apart. No obligation of three companies at scale 0.1 changed.
- **Variants.** An independent test of the fix and a model's own probes found the second read in a subscriber, which is now a hazard, and in a second call of a `read_only` external, which is now a pattern.
- **Opt-out.** With `recoverability: false`, nothing reported the second read. The comparison and the hazard then concern `race_freedom`.
- **Test.** `tests/bugs/lost_work/second_read_of_value`.
