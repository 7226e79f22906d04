# A liar's unrecorded stamps can keep a process that starts unready (open)

**Found by** the model that mended [three rivals](three-rivals.md).

**How it shows.** A process that starts takes over its peers' claims, since it may have acked them on a disk that is gone. It has room for 96 in one owner's lanes. If it is shown more, it says `refilling`
until they are recorded or the cut is logged. It votes and takes bids meanwhile, and nothing is lost. The word is true: its report may lack a stamp that it has promised, so no further disk should be replaced.

**Attempts.** Both were built, and both passed the test below.

| attempt | how it failed |
| --- | --- |
| keep every claim that has a certificate | One liar showed 4,200. The process's report then had more points than its peers take, so they would drop it, and with 14 up there would be no result. Each claim also keeps a certificate in memory |
| room for 96 from each peer | It then holds more than 96 and hands them on. The next process to start was unready on that honest peer's word alone |

**Why no bound works.** Suppose that a process keeps up to B. Any honest peer may then hold B, so a peer that names B cannot be called a liar. Only q-1 peers need answer, and a receipt's other ackers
may share just one honest validator with them, so a claim that one peer names cannot be left out. Two liars that name B different claims each therefore need room for 2B. They can get as many
true certificates as their lane has batches. Writing off what 13 of all 20 peers lack does not help: a claim that two honest peers hold has only 12 that lack it, and seven such pairs hold 336.
To be ready without the claims would let a bid rank later than its receipt says.

Voters could instead deny liars the certificates, by voting for no more than 48 unrecorded batches of one owner. That was not built. An honest lane may have 64 in flight, and a kill leaves those unrecorded for good,
so one crash in a rush could shut a validator's lanes until the close. That would cost bids, and this bug costs none.

What would end it is a record that an honest validator can write for another's lane. A batch's stamp would then depend on every lane's headers, in the tally and in every audit.

**Test.** `InheritanceTest.moreClaimsThanItHasRoomForDoNotKeepItUnready` is expected to fail.
