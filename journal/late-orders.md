# An order that voids bids is given up 10 s after the close

## The problem

A suspension, a revocation or a withdrawal of lots counted if it was dated before the close and logged before the first cut. In an outage that can be hours later.
Validators refused a late one from the exchange, but took it from a peer, which might have held it all along. So the exchange and one liar could [make up a suspension](bugs/backdated-suspension.md) long after the close, and void acknowledged bids.
`HeldBarsTest.aLiarCannotBringInOneThatIsBackdated` showed it.

The cause was a promise: that one holder can force an order in after any outage. What one honest holder can do, one liar can do.

## The options

| option | outcome |
| --- | --- |
| take a late order only once a cut has waited 3 s | built earlier and taken out. With a bare quorum the liar still won |
| have 7 validators sign that they got it in time | not built. It costs a round trip and a message, and the exchange could still collect such orders for every account and choose later |
| a rule of the ledger, by the times on a block's votes | not built. A block has many certificates, with different times, so validators could disagree on its effect |
| **give no vote from 10 s after the close** | chosen |

## The decision

From then the order is *overdue*, by each validator's own clock. `Pool.mustWait` already kept a command from proposals and first votes without blaming the leader, and now covers such an order.
The two checks at the doors, which answered `busy`, are gone. No rule of the ledger or message changed.

| case | what happens | test in `HeldBarsTest` |
| --- | --- | --- |
| liars lead, propose it and vote for it | it lacks honest votes, and the view changes | `norCanLiarsThatLead` |
| its block is locked | it goes on, since it may be committed somewhere | `oneThatAQuorumHasLockedInTimeCountsHoweverLongTheOutage` |
| it is one vote short | the cut's wait changes the view | `votesInTimeThatAreOneShortOfALockHoldUpNothing` |
| holders restart | they judge by the clock, which needs no stored state | `afterALongerOutageItIsLostAndDelaysNoCut` |
| in a bare quorum one clock is 20 s off | one side refuses the order and the other the cut, until every clock has passed the limit | `aWrongClockInABareQuorumCostsOnlyTime` |
| the exchange cancels | nothing stands in its way | `whileOneIsOverdueTheExchangeCanCancelAndGiveOtherOrders` |

## What the first plan missed

- **It dropped the order.** But a revocation that is lost for today's auction is still needed for tomorrow's. So it stays held, and is logged after the cut.
  Meanwhile it still keeps out other orders on its topic, or a planned change of key would overtake it and leave the stolen key working.
- **Two closes could have blocked each other,** if an order were overdue for the first and held against the second's cut. They cannot, since an overdue order keeps out no cut, and the second's cut waits for the first's anyway.
- **A withdrawal of lots was judged by every auction's close.** Only its own counts now.
- **The log's test network stopped a dead validator's clock,** so one that returned would have thought the outage short. Its clock now goes on.

## The cost

An honest order is lost if the quorum returns over 10 s after the close. The command says so when it reports the holders, and its repeat names the auctions that it missed. The exchange can still cancel or postpone.
If holders cannot get the order logged, they delay the result by up to those 10 s.

## What is left

Liars can keep back their own votes for a block that 8 honest validators prepared in time, and add them later, until another block takes its height. Honest votes that a partition held up look the same.
So they can choose late, but only among orders that honest validators saw by 10 s after the close. That is why the commands say "voted for", and never that an order is lost before the log has decided.

## In the simulator

About one day in thirteen holds up the cuts, and hands the liars backdated orders from 7 s after the close. The invariant `bars-are-not-backdated` counts the honest first votes, with their signed times, behind each block that voids bids.
It held on 400 ordinary days and 150 with an upgrade. A planted bug that takes the limit out breaks it.

## The rule in brief

An order's date is only the exchange's word. A validator cannot tell a peer that has held an order through an outage from a liar that was handed a backdated one just now.
So an order that would void bids is *overdue* from 10 s after their close, by each validator's own clock. Nobody then proposes or prepares it, unless locked on its block, and it keeps out no cut or cancellation.
Once that close has a cut, the order is logged, and does what it still can for later auctions. A lock needs eight honest votes, so liars can bring in only an order that eight honest validators prepared in time.

Of the urgent orders that a validator holds the oldest goes first, but a change of lots goes ahead of its auction's cancellation.

[Sightings](sightings.md) have since taken the place of the votes in time.
