# Leaks in the opening

None of these shows an amount before the close. All were weighed on paper, and nothing was built.

## No design can close these

**A liar gets a bid in that others turned away.** The liar may be the first to see the bid. It puts it in its lane, gets a quorum's votes, and tells the client that it lacks funds. The client asks the others, whose view of the funds may by then
differ, and they say the same. An honest validator that certified the bid and lost its answer looks the same to the voters, and its batch may hold other bids with receipts. So the bid must be in the cut.
A refusal could bind only if a quorum promised never to vote for the entry, and in this run none can. That is why clients call such a bid `unconfirmed`, and tell the trader to withdraw it.

This does not cover the very run in `InsidersTest`, where every validator turns the bid away before any has voted. There such promises could be given. They would need a synced write for each refusal, and would let
a trader stall an honest lane, by having others refuse an entry that is already in its batch. The same bytes could also no longer be sent again after a credit, as the desk does.

**Liars read first, and keep their releases back.** Whatever opens the bids takes 14 validators' messages, and must work when only 14 are up. Six liars hold six of those, so they can open once 8 honest ones have sent theirs.
By then the cut is fixed, and the 15 honest validators open it without them.

**Seven liars sign false amounts** (`LiarsTest`). Every validator could compute all amounts itself, which would pass that test. But two quorums of 14 share only seven, who can then certify two cuts or two logs. So the result would be no safer.

**A wrong blind of 1.2.0** has [its own entry](bugs/wrong-blind-of-version-1.md). Its shares went out before any new code ran, and no auction that is listed today is affected.

## These have a fix, which conflicts with results in 30 s

Shares are made during bidding, and one release opens all that were made. So nothing that is decided later can take a bid out of that release.

**A liar reads barred bids.** It keeps W from before the bar, and z is released for the other bids. The fix is never to release those blinds. Each bar would start new ones, and all the shares of the auction would be made again.
A bar may be logged after the close, so that is the whole day's share work after it. Every message and stored combination of the opening would also have to name its blinds' round.

**The bids on a withdrawn lot are opened.** The public gets neither their amounts nor their shares, but validators and whoever has an export can compute them. New blinds are not enough here. A bid that counts may link to one on that lot, and
a book opens through one commit, and one key unmasks both a body and its link. Links would have to stay within a lot, and a book have a head for each, which gives up most of what [links](key-links.md) save.

Leaving out only the heads on such a lot would pass `BarredBidsTest`, whose bids have no links. It would hide few of a real day's bids, and would void the chains behind those heads.
