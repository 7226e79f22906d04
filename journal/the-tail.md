# The tail of the rush

## The problem

With links, waves and flat storage (4d769555), the standard day cost less processor time than on 3.0.0, but its rush wait was worse. These are single days with one seed, in
the order run, on 21 four-core machines 20 ms apart, with 14 more for the load and a client for each account. None missed a bid.

| build | rush wait, ms | median, ms | results, s | CPU per bid, µs |
| --- | --- | --- | --- | --- |
| 4d769555 | 451 | 97 | 2.18 | 1,225 |
| 3.0.0 | 247 | 83 | 1.91 | 1,722 |
| 4d769555 | 372 | 99 | 2.15 | 1,246 |
| 4d769555, `--no-links` | 531 | 104 | 2.35 | 1,674 |

The last 10 s matched 3.0.0, and the worst seconds were those with a burst.

## The question for separate machines

Where do the slowest 0.1% of bids spend their time, on a calm day and with 7 validators gone, and does removing each cause shorten the rush wait?
The day fills one 32-core machine, so there every wait is a wait for a core, and loopback has no distance. The smallest cluster that answers is the one above.
The same days show what the other changes do to the time to results and the CPU per bid, and whether the quarter-hour day passes.

## How it was traced

A throwaway patch logged each tick's steps, each burst's way through the port, the check and the batch, and every request that took over 160 ms. Some days switched a rule on and off
every few seconds, so that both sides had the same machines. That mattered: in every run a few machines lost 20 to 60% of their time to other tenants.
Each other figure is one day, on machines that differed, and with other changes beside the one named. Only the traces tie a gain to its cause.

## Bursts

A standard day has ten bursts of 3,000 bids, and the last bid of the slowest set the rush wait.

| cause | what the trace showed | change | the bursts' last receipts, ms |
| --- | --- | --- | --- |
| | | before | 233 to 540 |
| A sender's forgeries counted against it at their check, and its good entries for it only in the next batch. Waves made that gap 50 ms, so a burst with a few flawed rows made its sender suspect | a second round for part of the burst, of 130 to 210 ms | good entries count at the check (52b7ae62) | |
| With links, a burst is signed as it leaves, on one thread | 20 to 46 ms, and 6 to 28 after | sign on every core (ef5ce7de) | 189 to 302, with both |
| TCP's first receive window is 64 KB | between two bare sockets, 290 KB took 102 ms, and 23 with a wider window | `ReceiveWindow` (81441880) | 193 to 323 |
| The answers were as large as the bids, and met the client's window | the validator answered at 150 ms, and the client had all at 230 | abridged paths (c8448e7e) | 151 to 226 |

The wider window seemed to gain nothing, because the wait only moved to the way back. These machines' packets hold 60,000 bytes. With ordinary ones, slow start will take back some of that
gain, but not the abridged paths'. The window also lets the kernel hold 940 KB for a connection that is not read, where it held 128.

The client's own window was left alone. Its sockets offer only `SO_RCVBUF`, which stops a window from growing and would slow exports.

## Wrong guesses, and what lost

- **Waves were not the cause.** With them switched every 5 s, the median was 93 ms against 78, and the machines were 30.0% busy against 32.5%. Apart from bursts, 106 bids took over 200 ms with waves and 127 without. They stay.
- **A validator that has just lagged sends hurried clients elsewhere for 3 s** (c5ee2cc4). One stalling machine caused about two thirds of the other slow bids on the first day. But with the rule switched every 10 s, the bids
  over 200 ms were 114 against 119 on one day, and 310 against 286 on the next. It is left out.
- **Only the slowest validator refuses a first request** (b667162a). With 7 gone, half of all requests bounced between validators that were equally slow. The rule cut that by a third, and the rush wait was
  1,196 ms against 905. It is left out.
- **Sweeping the sockets** cost about 10 ms of every wait, and [was taken out again](thrift.md).

## Seven gone

Every tick then waits for the slowest of 14. Three days on which one of those lost 40% of its time or so had rush waits of 759, 905 and 1,196 ms, and the second missed one timely bid. In a profile of the
3 s after the fault, the compiler took a fifth of a validator's time, and the clients' sockets another. [Two small changes](thrift.md) followed, which were not timed alone.

## All the days

| build | day | rush wait, ms | missed | median, ms | results, s | CPU per bid, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 4d769555, traced | calm | 540 | 0 | 110 | 2.54 | 1,378 |
| the same, no waves | 7 silent | 759 | 0 | 104 | 7.46 | |
| after 52b7ae62, traced | calm, 30 bursts | 392 | 0 | 87 | 1.89 | 1,263 |
| c5ee2cc4, traced | calm | 323 | 0 | 102 | 1.71 | 1,082 |
| the same | 7 silent | 905 | 1 | 106 | 6.07 | 1,156 |
| the same | 6 million bids from 160,000 accounts, shared connections | 6,205 | 24,645 | 134 | 14.1 | 643 |
| b667162a, traced | 7 silent | 1,196 | 0 | 106 | 5.48 | 1,120 |
| the same | calm | 250 | 0 | 104 | 1.57 | 1,081 |

The 392 ms came from a load machine that lost 60% of its time. [The figures of 4.0.0](figures-of-4.md#the-standard-day) have the last five days, which shared their machines with 3.0.0.
On the last traced day the worst second had no burst. A second's 99.9th percentile is now mostly a machine that stalls for 100 ms or more.
