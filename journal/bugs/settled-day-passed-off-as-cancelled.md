# Liars passed off a settled auction as a cancelled listing (partly open)

**Found by** an independent model tester of secrecy.

**How it showed.** During one `bid list`, liars gave settled Monday the stage `cancelled` and Tuesday's name. Tuesday's bids then took their marks from Monday's id, so those with Monday's public amounts could be read before the close.

**Cause.** An auction's stage and name are believed from 2q - n validators. `Catalogue` let a cancellation replace a settlement, with its name, for good.

**Fix.** A settlement now outranks a cancellation, whichever is heard first. Any other news must have the name that was first heard.

**Cost.** Seven liars can instead call a cancelled listing settled, for good. That folder then misses its waiting bids, and what was withdrawn there.

**Still open.** A folder is misled until it hears of the settlement, if it had never heard of Monday or both days have one name. By reading, TypeScript's lineage has no such guard. Both need a proof of the cancellation, which was not attempted.

**Tests.** The first five of `MisledFolderTest`, of which the last is marked.
