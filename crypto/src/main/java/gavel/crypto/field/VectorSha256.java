package gavel.crypto.field;

import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static gavel.crypto.field.ShortHashes.LANES;
import static gavel.crypto.field.ShortHashes.ROUNDS;

import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** SHA-256 of one block in each lane, as FIPS 180-4 has it. The routine is written out in full for the reasons in {@link Warmer}. */
final class VectorSha256 {
private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

static final int WIDTH = SPECIES.length();

private static final class Constants {
static final int[] START = fractions(8, StrictMath::sqrt);
static final int[] ROUND = fractions(ROUNDS, StrictMath::cbrt);

/** The first 32 bits after the point, in a root of each of the first primes. */
private static int[] fractions(int primes, DoubleUnaryOperator root) {
return IntStream.iterate(2, number -> number + 1)
.filter(number -> IntStream.range(2, number).noneMatch(factor -> number % factor == 0))
.limit(primes)
.map(prime -> (int) (long) Math.scalb(root.applyAsDouble(prime), Integer.SIZE))
.toArray();
}
}

private VectorSha256() {}

/** {@code words} has a row of lanes for each round. The block is in the first 16, and its hash replaces the first 8. */
static void hash(int[] words, int lane) {
for (int round = 16; round < ROUNDS; round++) {
int at = lane + round * LANES;
var x = fromArray(SPECIES, words, at - 15 * LANES);
var y = fromArray(SPECIES, words, at - 2 * LANES);
fromArray(SPECIES, words, at - 16 * LANES).add(fromArray(SPECIES, words, at - 7 * LANES))
.add(x.lanewise(ROR, 7).lanewise(XOR, x.lanewise(ROR, 18)).lanewise(XOR, x.lanewise(LSHR, 3)))
.add(y.lanewise(ROR, 17).lanewise(XOR, y.lanewise(ROR, 19)).lanewise(XOR, y.lanewise(LSHR, 10)))
.intoArray(words, at);
}
var a = broadcast(SPECIES, Constants.START[0]);
var b = broadcast(SPECIES, Constants.START[1]);
var c = broadcast(SPECIES, Constants.START[2]);
var d = broadcast(SPECIES, Constants.START[3]);
var e = broadcast(SPECIES, Constants.START[4]);
var f = broadcast(SPECIES, Constants.START[5]);
var g = broadcast(SPECIES, Constants.START[6]);
var h = broadcast(SPECIES, Constants.START[7]);
for (int round = 0; round < ROUNDS; round++) {
var first = fromArray(SPECIES, words, lane + round * LANES).add(Constants.ROUND[round]).add(h)
.add(f.lanewise(XOR, g).and(e).lanewise(XOR, g))
.add(e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25)));
var second = a.lanewise(XOR, b).and(b.lanewise(XOR, c)).lanewise(XOR, b)
.add(a.lanewise(ROR, 2).lanewise(XOR, a.lanewise(ROR, 13)).lanewise(XOR, a.lanewise(ROR, 22)));
h = g; g = f; f = e; e = d.add(first); d = c; c = b; b = a; a = first.add(second);
}
a.add(Constants.START[0]).intoArray(words, lane);
b.add(Constants.START[1]).intoArray(words, lane + LANES);
c.add(Constants.START[2]).intoArray(words, lane + 2 * LANES);
d.add(Constants.START[3]).intoArray(words, lane + 3 * LANES);
e.add(Constants.START[4]).intoArray(words, lane + 4 * LANES);
f.add(Constants.START[5]).intoArray(words, lane + 5 * LANES);
g.add(Constants.START[6]).intoArray(words, lane + 6 * LANES);
h.add(Constants.START[7]).intoArray(words, lane + 7 * LANES);
}
}
