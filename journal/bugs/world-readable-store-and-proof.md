# Other users could read a validator's store, and the proof of a confidential row

Both were found by an independent model tester of secrecy.

**How it showed.** After the manual's install, `nobody` read from the write-ahead log who had bid, and later a confidential losing amount.
On a trader's machine, `bid receipt` wrote a row's proof with mode 0644, whatever the umask.

**Cause.** The ceremony makes the store in the administrator's shell, so the service's umask never applied to it. The proof's format was marked as public, from before results could be confidential.

**Fix.** A store's folder gets mode 0700 at each opening, once its owner is checked, which mends existing ones. The proof is a secret file.
A store that is never opened again, as after a handover, must be closed by hand.

**Cost.** The process's user must own the store's folder.

**Tests.** `StoreTest.openingAStoreShutsOtherUsersOutOfIt` and `ConfidentialTest.onlyTheExchangesPassExportsAndTheAuditPasses`.
