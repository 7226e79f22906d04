# Entries that outran their account's enrolment were never counted

A lead from a model's reading of the code, which a test then showed.

**How it showed.** A process whose log was behind checked a batch with a new account's bid. It held no deposit for that bid, and gave no
receipt for its slot, even after its log had caught up.

**Cause.** `Bookkeeper` passed over an entry whose key had no account, and never came back to it.

**Fix.** It keeps those entries aside, and enters them when the ledger has more accounts. This matters more now that a slot's absence
from the book makes a validator say `closed`.

**Test.** `RefusalsTest.anEntryThatOutrunsItsAccountsEnrolmentIsCountedWithIt`.
