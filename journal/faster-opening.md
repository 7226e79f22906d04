# A faster, simpler opening

## The problem

With release 1.2.0, a whole day on 21 four-core machines had its unlock 1.5 s after the close, its amounts at 3.2 s and its result at
3.3. With 7 machines gone it took 8.6 s. Six liars who took turns could hold up the opening for 13 s, and six classes with 31 numbers
decided who took over a chunk.

[A later entry](spare-time.md) changed who prepares and who witnesses, and has newer figures.

## The roofline

The documents gave each step's fastest iteration, which adds up to 270 µs a bid. A validator spent 604. The table has medians, in µs
for each bid, on a machine whose cores were all in use, as a validator's are in the rush.

| step | how many do it | median | fastest | in all |
| --- | --- | --- | --- | --- |
| check the proof | 14 | 14.5 | 9.0 | 203 |
| share | 14 | 13.2 | 9.6 | 185 |
| fold and confirm | 14, and the opener's own fold | 4.1 | 2.7 | 61 |
| combine | 1 | 28.6 | 21.8 | 29 |
| verify the combination | 21 | 0.55 | 0.44 | 12 |
| **needed for the unlock** | | | | **490** |
| prepare the check of the key, when idle | up to 9 | 4.0 | 2.6 | 36 |
| prepare the key, when idle | 1 | 8.3 | 5.9 | 8 |
| compute the key | 1 | 5.8 | 4.3 | 6 |
| check the key | 6 | 2.7 | 1.7 | 16 |
| **after the unlock** | | | | **22** |

So the medians explain most of the 604, and there was no hidden waste of a factor of two. Four fifths of the work is the 14 checks and
shares, which secrecy and the threshold require.

- **At the peak** of 53,000 bids a second, the unlock needs 26 cores: 1.25 on each of 21 machines, or 1.85 on each of 14. Each
  core-second that a machine falls short by the close puts the results off by at least 0.25 s.
- **From the cut to the unlock** a chunk takes five one-way trips and five jobs, and the vote and the log take five more trips. That is
  about 200 ms at a round trip of 23 ms.
- **After the unlock** 1.5 million bids need 33 core-seconds, which is 0.39 s on 84 cores and 0.59 s on 56. The release, the witnesses
  and the amounts add four trips.

With the close entry at 0.25 s and 0.05 s for the tally, the floor is about 0.95 s if no share work is left at the close and every core
does arithmetic. The network's tunnels take a quarter of the cores of the machines measured, which makes it about 1.1 s.

## What changed

| change | commit | by itself |
| --- | --- | --- |
| share work may use every core | 86f5cb0 | 2 cores a machine left no margin over the 1.85 needed with 7 gone. Not measured alone |
| the validator that will compute a key keeps W decoded, and four multiples of u | a385869 | a key 11.2 to 5.8 µs, for 8.3 beforehand and 70 MB |
| witnesses' weights have 63 bits, and every other one is moved up by 64 | a385869 | one term of a sum 1.46 to 0.98 µs, by thread time in alternate calls. A witness takes three |
| preparing is left to idle workers, and follows failures | a385869 | takes about 30 µs a bid off the way to the unlock |
| [blinds are proved](proved-blinds.md) | ebc429d | a wrong blind no longer has any chunk combined again |
| one takeover rule | 4f446ae | six liars who take turns: under 5 s where the limit was 13, in virtual time |
| a lane's last chunk starts at the close | 344aeb9 | moves up to 0.2 core-seconds a machine to before the cut, by count |
| witnesses that have prepared are asked first, three spares prepare too, and short steps skip the queue | b013692 | see below |

[An earlier entry](less-work-for-each-bid.md#wrong-guesses) found short weights not worth having, because the kernel gives each lane one
window of 128 bits, and half of the lanes then had nothing to do. Moving every other weight into the upper half needs no change to the kernel.

## The takeover rule

Before, each sign of life from each opener put a chunk's deadline off, up to a limit that further rules guarded. Now the deadline is
counted from when the work became possible, and the only thing that a message can do is add one turn, once. `PeerHealth` replaces
`Backlogs`, `Laggards` and `Durations`. A validator also drops its shares once a chunk is combined, since only a wrong blind made them
useful again. The package has 25 numbers where it had 31. It has about 240 more lines, most of them for the two new kinds of work ahead.

## What a trace showed

A whole day on separate machines, before b013692, still spent 40 µs a bid after the unlock, although the arithmetic had been halved. A trace
of its last half second showed why. With both faults mended, the step took 1.1 to 1.2 s in two later runs, where it had taken 1.7 to 1.8.

- A prepared check of a chunk took 2.8 ms and an unprepared one 8, and more than half were unprepared. Two to five of the machines were
  always slow. An opener passed over anyone who had been slow once, and took the next in order, who had not prepared.
- The arithmetic ended 250 ms before the last amounts came. They were waiting in a slow opener's queue for a job of 0.4 ms, the check of
  the witnesses' signatures. Nobody took them over, because the validators next in order were those witnesses, and had the amounts.

On quarter days, with no backlog, the unlock still came 700 ms after the cut. A model in virtual time gave the same: 14 of 21, with jobs of
3 to 15 ms, and of 40 to 200 ms on up to four machines. These are its times from the cut to the unlock over 16 seeds:

| the last chunks | median | range |
| --- | --- | --- |
| ask 14, and a spare for each that is overdue | 540 ms | 379 to 766 |
| the same with half the patience, and a tick of 20 ms | 580 | 245 to 871 |
| **ask everyone, and take the first 14** | 245 | 169 to 706 |
| that, and the second opener starts at once too | 173 | 166 to 281 |

A slow machine that answers just in time becomes a member, and is then slow again in the second round. Asking everyone selects the quick ones. The
slow cases that remain have a slow opener. The last row cures those, for half as many proposals again, and is the next thing to try on separate
machines. The second and last rows were not committed. With the third, shares also leave a quarter of the workers to later steps.

## Wrong guesses

- That the shard's backlog could be the only measure of a turn. On machines so starved that one job takes a second, queues are short and
  openers piled up. A turn is again in proportion to this validator's own jobs.
- That cheaper arithmetic after the unlock would show by itself. See the trace.

## Counted and not built

| idea | saves | why not |
| --- | --- | --- |
| short weights in the check of ciphertexts | 2% of share work | secrecy rests on that check |
| only seven members compute a fold's V | 3% | W would no longer be right against 13 |
| the second in order prepares keys too | 5 µs for each key that it takes over | another 70 MB, and 8 µs for every bid |
| amounts in fewer than 8 bytes | a fifth of the bytes after the unlock | not the limit |
