# A handover ended the old log with no key left that could finish it

**Found by** an independent model tester of what is stored.

**How it showed.** The last granted key was revoked while a root of several keys signed a handover. `exchange send` ended the log. No key could then read the final state or be granted, and every balance was stranded.

**Cause.** The final state was read with one key's pass, and a part of the root has none.

**Fix.** The key in the next cluster's roster may read the final state until that cluster has taken over. The root named it, and it signs those very pages anyway. So a log that 6.0.0 left like this can be inherited too.
`send` ends the log only with that key at hand, and then finishes the handover itself.

**Cost.** `send` needs `--next-key` for a handover. With no other key that may read, the old validators must reach the new ones' API ports.

**Test.** `DraftedHandoverTest`.
