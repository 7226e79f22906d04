# A liar's third rival batch kept a starting process unready until the close

**Found by** the model that fixed [the batch that nobody had](lost-batch-blocks-ready.md), as what that fix left.

**How it showed.** A liar gives three batches for one place to three groups of honest peers. A process that starts may have voted for any, so it owes all three, and a lane keeps two.
The same followed from a promise past an owner's 32 lanes, or past its room for uncertified batches.

**Cause.** The only place for an owed batch was a lane, in memory.

**Fix.** `SpareBatches` keeps such a batch on disk alone. The process serves it, names it to later starts, and votes for no rival of it.
It is fetched only after the peers have had 2 s to show that it is not owed, so a liar's bare word plants none while 13 honest peers answer. An owner has room for what all the peers can hold of it.

**On separate processes.** One validator of four was patched to give each peer another batch, and then killed. A peer that restarted was ready 2.4 s after it began to vote.
With the fetching of spare batches taken out, it was still unready after 45 s.

**Cost.** Up to 450 MB of disk for each liar in an auction, and one more check before a vote.

## Too many claims

A starting process also takes over its peers' claims, up to 96 for an owner. I checked what happens past that. Nothing is lost: the process stays unready, and so counts among the 6 faulty ones.
Two needless cases are mended. A claim that it already had counted as one too many, and the debt lasted until the cut even once the owner had recorded the stamps.

[A liar that never records its stamps](unrecorded-stamps-keep-a-start-unready.md) can still do it.

**Test.** `InheritanceTest`.
