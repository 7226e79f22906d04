# Python refused a right book on the day when clocks go back

Found by an independent model tester of the connectors.

**How it showed.** A row's `delivery_start` of 02:00 in Berlin was said to differ from the lot's, which printed the same.

**Cause.** Python calls a time in the repeated hour unequal to every time in another zone.

**Fix.** It is compared in UTC. The package compares times nowhere else. It cost nothing.

**Test.** `test_the_two_hours_of_one_name_are_told_apart`.
