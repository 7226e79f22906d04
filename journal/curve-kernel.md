# The curve kernel: a point in each lane

Times are from one AMD EPYC (family 26) with AVX-512 and Temurin 25, shared with other work. Each is the fastest call of
a run, and figures that are compared come from the same minute. Later ones are in [the figures of the parts](figures-of-parts.md#curve-arithmetic), and
[a later pass](cheaper-arithmetic.md) changed several of the methods described here. On 512-bit vectors, [five longs](wide-limbs.md) have since replaced the six doubles.

## The problem

At the rush a validator checks a signature and a proof, and makes a share, for 53,000 bids a second on 4 cores: 75 µs
a bid for everything. libsodium, the baseline (`53b5f03`), takes about 50 µs for one multiplication, and a bid needs six.
It takes and returns only encodings and has no multi-scalar multiplication, so batching gains nothing. An earlier survey
found no Java or bundled native library that does better for ristretto255, and a prototype on the Vector API reached
7.8-8.9 µs. The kernel landed in `f12b642`, and became the default in `b19de99`.

## One set of formulas, two fields

`Curve` and the encodings are written over `Field<E>`. One field is six doubles on vectors, the other five longs. Both
store numbers in one form, so a batch decoded before the vectors are warm can be used after. The tests run a third
arrangement that changes field at every call.

| lanes | decode | multiply | 128-bit term | |
| --- | --- | --- | --- | --- |
| 8 (one vector) | 0.90 µs | 6.9 | 0.65 | a chain of squarings waits on itself |
| **16** | 0.58 | 6.8 | 0.62 | |
| 32 (a later minute; 16 gave 0.52, 7.0, 0.67) | 0.51 | 7.4 | 1.01 | half the lanes have no window |
| 16, on 128-bit vectors | 4.3 | 51 | 3.4 | no better than longs (48), so such machines use longs |

From the first two rows I expected 32 lanes to speed up decoding again. They did not. I also expected a small batch to
waste a vector, but one vector of 8 multiplications takes 51 µs and one multiplication on longs 46. So vectors start at
two points, and eight signatures cost less than two on longs. Turning off the Vector API's bounds checks gained 10%, which is
not worth an unsafe flag. Only 16 lanes were ever committed.

## Bounds that tests cannot stumble on

Sums are not carried, and the product is exact only while the factors' sizes multiply to 13 or less. Past that it is
wrong for rare inputs, silently. Two tests make the proof. `FieldTest` works out the worst case of each column, and
multiplies every pattern of signs with all limbs at their limits. `SizeProofTest` runs the real formulas over a third
`Field` whose registers hold sizes; the largest product that it finds is the doubling's 12.

## Multi-scalar multiplication

This is the path to the result: after the close each bid costs one decoding and one 128-bit term. I compared Straus's
method (a point in each lane, shared doublings; `combineEach` on slices of 16, `WindowedSum` at `f12b642`) with Pippenger's. In µs for a call:

| points | 1 | 4 | 16 | 64 | 256 | 1,024 |
| --- | --- | --- | --- | --- | --- | --- |
| Straus, 128-bit | 26 | 34 | 63 | 141 | 441 | 1,948 |
| **Pippenger, 128-bit** | 37 | 39 | 50 | 98 | 245 | 656 |
| Straus, full | 48 | 61 | 118 | 257 | 807 | 3,609 |
| **Pippenger, full** | 73 | 78 | 98 | 185 | 481 | 1,284 |

Textbooks put the crossing in the hundreds. Here it is below 16, because each lane takes one *window* of all the scalars,
so the lanes are full however few the points. Straus saves at most 25 µs on tiny sums, so `weightedSum` has one method.

Two details matter. Sixteen signed 8-bit digits hold a *signed* 128-bit number, while an unsigned one needs a
seventeenth window and so a second pass; weights are therefore signed. And lanes cannot write to buckets together, so
each sorts its digits and keeps one running sum. I counted the bucket version's extra stores and did not build it.

A 64-byte encoding would spare the square root, half of the cost after the close. It would also add 48 MB to what each
validator receives then, which at 1 Gbit/s takes twice the 0.2 s saved. Not built.

## Votes: tables, not folds

A batch of 14 votes took 140 µs folded into one equation, with terms merged by key. A quarter of that was the final chain
of 253 doublings, which lanes cannot share. With a table for each validator's key (83 KB), each vote is evaluated alone
in 128 additions and no doubling.

| votes (a busier minute) | 1 | 14 | 100 |
| --- | --- | --- | --- |
| folded, as in `f12b642` | 93 µs | 179 | 467 |
| **tables** (`3c8fc76`) | 34 | 92 | 474 |

The fold remains for bids, whose 40,000 keys would need 3 GB of tables. The caller says which kind a batch is, because a
cache that guessed would let any account evict a validator. Tables are built at a key's 64th use, so a command that
checks one receipt builds none.

## Forgeries

When a fold fails, runs of 128 are folded, a false run is evaluated equation by equation, and folding stops once false
runs lead by two. For 1,024 signatures that is 3.3 µs each when all are good, 8.7 with one forgery, 14.3 with ten and 13.7
with all. Bisection would find a single forgery sooner, but an attacker picks the number, so I kept the worst case
simple: it is about a third of what libsodium takes for good signatures.

## The JIT

Vector code that C2 has not compiled is hundreds of times slower. All of it is in five routines, each too long to be
inlined and with no branch on data, so their callers can be interpreted or deoptimised without harm. A thread calls them
until a call allocates nothing, and only then does work move over from longs.

- **Warming** takes 0.5 s and 1.2 s of CPU: about two fifths in C2, a third in the cold calls, a quarter in C1. In the
  demo's 21 validators, on a loaded machine, each had all five compiled within 7.3 s of its start, and none was
  deoptimised. Lowering the routines' compile threshold by a flag cut the CPU to 0.75 s, but needs slower pacing,
  which takes 3.6 s in a JVM without the flag. I left it out.
- **Staying warm.** HotSpot discards compiled code that has been idle for some collections. With a 16 MB code cache and
  eager sweeping, 12 quiet seconds turned a 0.7 ms batch into 162 ms. With the thread calling each routine once a second it
  took 5 ms. With default flags 12 seconds were too few to show it, but a validator waits all day for its rush.
- **A cold process** does the curve work of sealing a bid in about 0.1 s and of checking 28 votes in under 0.1 s, on
  longs. The demo's own process compiled no vector routine.

## Wrong turns

- The first measurement of a 128-bit term was 0.94 µs, the same with AVX2, and I went looking for slow scalar code
  round the vectors. A longer run gave 0.57. The short one had been touching fresh heap pages, so the benchmarks now
  touch the heap first.
- `CurveGroup` and `Edwards25519` at first initialised each other. The tests passed, because they happened to load them in
  the order that works; a benchmark that loaded the other first failed at once. The cycle is gone.

## What is not shown

`TimingLeaks` finds no dependence on the secret (|t| at most 2.4, against 29 and more for a variable-time control), but on
a noisy machine, for one CPU and JDK, and for compiled code. Java promises nothing about timing. Secrets are not wiped from
the heap. Intel and ARM were not measured. A single signature check is slower than libsodium's.
