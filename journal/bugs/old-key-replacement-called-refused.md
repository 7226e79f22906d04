# A backup with an old key was told of a refusal, and paid

**Found by** an independent model tester of the trader's clients.

**How it showed.** A backup from before a change of key re-priced a bid that had been withdrawn since. It exited with "no account has this key", and the new price was charged.

**Cause.** The change had been sent. [The check of its funds](restored-reprice-unfunded.md) came after that, needs the present key, and passed on the bare refusal.

**Fix.** The error says that what was sent may count, also when the command is repeated. The change stays `unconfirmed`.

**Cost.** None.

**Test.** `OutdatedDepositTest.aFolderThatMayNotAskForTheFundsSaysThatItsChangeMayCount`.
