# The last checks of 5.0.0

They ran on one machine of 32 cores, side by side, at loads of 70 to 270. The validators' logic last changed at 22a728fc, and only the trader's client changed after that.

**A recorded run against the 125 promises,** on a224e821, by an independent model tester's checker. It had ten records, with liars, faults, wiped disks, a postponement, a handover, and one day of 21 validators in two shards.
The checker caught all 31 kinds of planted fault. No record had a lost bid, a wrong winner or wrong money.

- 106 promises held, many on only a few probes. 17 were not checked.
- Allowances can be passed after conditional changes, which is a known issue.
- One winner's receipt [was judged as a whole book's](bugs/receipt-of-a-winner-is-mixed.md).
- The 30 s were not judged on the day of 21, whose 42 processes shared eight busy cores and took 79 s.

**The 77 scripts that showed the bugs of 4.0.0** exit with 0, and so do their controls: 23 on 429a2797, and the rest on a224e821.

- Four are adapted as their bugs' files say, and two need longer bidding.
- Two that hand over to new identities now run `validator accept`. Their first runs gave no verdict, since that step looked for the wrong file.
- `connector-desk-keeps-every-day-in-heap` and its control gave no verdict at a load of 250, where the script's auction closed before its book was set. Both passed at a load of 80.

[The standard day](cost-of-fixes.md#the-standard-day-after-the-last-change-to-the-validators) and [the oracle's last search](oracle.md) have their own entries.
