# Five limbs on 512-bit vectors

## The problem

Four fifths of share work is field products, and on shared cores [their count of vector operations](spare-time.md#what-a-bid-costs) sets
the time. A product in [six doubles](curve-kernel.md) takes 190, four for each of 36 pairs of limbs. Java cannot reach the processor's
52-bit multiplier.

## The idea

With five limbs of 51 bits, a column of the product has up to 110 bits. No vector operation gives that, but two give it together.

- Summed in doubles onto 1.5·2^112, it comes out as a multiple H of 2^60. Five roundings of at most 2^59, and that of 19 times a limb,
  leave H within 2^62 of the column.
- Summed in longs, it overflows, and is right modulo 2^64.

The column less H is then known modulo 2^64 and is smaller than 2^62, so it is known exactly. That takes three operations for each of 25
pairs, and 134 in all. A square takes 100 where it took 128.

The sizes that formulas must keep to are the same as before, so `SizeProofTest` still covers them. At sizes that multiply to 13 the longest
column is 77·13·2^100, which is below the 2^111 at which the double would change its exponent. A limb of size 6 is below 2^53, so it
converts exactly. `FieldTest` works out these bounds, and multiplies every pattern of signs with all limbs at their limits.
A look-up masks every entry, and `TimingLeaks` gave a largest |t| of 2.2. An independent reading of the code found the bounds sound.

## The result

Old and new ran at the same time on one processor of a busy AMD EPYC (family 26). These are thread times, the fastest call of each.

| | six doubles | five longs |
| --- | --- | --- |
| a product, ns for each lane | 2.7 | 2.1 |
| a square | 1.97 | 1.68 |
| a share, µs | 8.8 | 7.0 |
| a proof check | 9.0 | 7.6 |
| a prepared key | 4.3 | 3.5 |
| checking a key | 1.6 | 1.5 |
| 100 votes, the whole batch | 487 | 419 |
| a whole day on 21 machines: share work and the opening, for each bid | 684 | 600 |

## Why the doubles stay

AVX2 can neither multiply nor convert longs. Three ways round that were built as prototypes, and took 1.3 to 1.7 times as long as the
doubles for a product, and 1.5 to 1.8 for a square. So such machines keep the doubles, which costs about 500 lines.

Stored numbers are now five longs everywhere, and the doubles convert. At first that made a proof check on AVX2 35% slower (238e2b41),
because a sum gathers each point 16 times. A sum now keeps its addends in the field's own form, which leaves 7%, and 2% for a share.
Plain longs are about 5% slower, since they now carry to a signed limb.

Intel was not measured. It takes three steps for a product of longs, so by count it gains nothing there, and may lose a little.
