package gavel.crypto.field;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** {@link Domain#hashRaw} of many inputs of one length, from 16 to 24 bytes. Vectors do that several times as fast. For one thread. */
public final class ShortHashes {
public static final int LANES = 64;

static final int ROUNDS = 64;

private static final int BLOCK_WORDS = 16;
private static final int INPUT_WORDS = 6;

/** Fewer leave most of a vector empty. */
private static final int LEAST_VECTOR_COUNT = 4;

private final Domain domain;
private final int length;
private final int prefixBytes;

/** The padded block of an input of zeros. */
private final int[] blank = new int[BLOCK_WORDS];

/** A row of lanes for each word, between two rows of zeros. */
private final int[] inputs = new int[(INPUT_WORDS + 2) * LANES];

private final int[] words = new int[ROUNDS * LANES];

public ShortHashes(Domain domain, int length) {
this.domain = domain;
this.length = length;
this.prefixBytes = domain.prefix().length;
ByteBuffer block = ByteBuffer.allocate(BLOCK_WORDS * Integer.BYTES);
int bitsAt = block.capacity() - Long.BYTES;
block.slice(0, bitsAt).put(domain.prefix()).put(prefixBytes + length, Byte.MIN_VALUE);
block.putLong(bitsAt, (long) Byte.SIZE * (prefixBytes + length)).asIntBuffer().get(blank);
}

/** Starts warming the vector code in the background, if this machine can use it. */
public static void warmUp() {
Warmer.HASHES.start();
}

static List<Runnable> routines() {
int[] words = new int[ROUNDS * LANES];
return List.of(() -> VectorSha256.hash(words, 0));
}

/** An input as three big-endian longs, in which the bytes past its length are zero. */
public void set(int lane, long first, long second, long third) {
put(inputs, LANES + lane, first);
put(inputs, 3 * LANES + lane, second);
put(inputs, 5 * LANES + lane, third);
}

/** Hashes the first so many lanes. */
public void hash(int count) {
if (count < LEAST_VECTOR_COUNT || !Warmer.HASHES.vectorsPay(count)) {
hashEach(count);
return;
}
for (int word = 0; word < BLOCK_WORDS; word++) {
Arrays.fill(words, word * LANES, word * LANES + count, blank[word]);
}
int shift = prefixBytes % Integer.BYTES * Byte.SIZE;
int start = prefixBytes / Integer.BYTES * LANES;
for (int row = 0; row <= INPUT_WORDS * LANES; row += LANES) {
for (int at = row; at < row + count; at++) {
words[start + at] |= (int) (pair(inputs, at) >>> shift);
}
}
for (int lane = 0; lane < count; lane += VectorSha256.WIDTH) {
VectorSha256.hash(words, lane);
}
}

/** One of the four longs of a lane's hash. */
public long get(int lane, int which) {
return pair(words, 2 * which * LANES + lane);
}

private void hashEach(int count) {
ByteBuffer input = ByteBuffer.allocate(INPUT_WORDS * Integer.BYTES);
for (int lane = 0; lane < count; lane++) {
for (int word = 0; word < INPUT_WORDS; word++) {
input.putInt(word * Integer.BYTES, inputs[(word + 1) * LANES + lane]);
}
Digest hash = domain.hashRaw(input.array(), 0, length);
put(words, lane, hash.w0());
put(words, 2 * LANES + lane, hash.w1());
put(words, 4 * LANES + lane, hash.w2());
put(words, 6 * LANES + lane, hash.w3());
}
}

private static void put(int[] rows, int at, long value) {
rows[at] = (int) (value >>> Integer.SIZE);
rows[at + LANES] = (int) value;
}

private static long pair(int[] rows, int at) {
return (long) rows[at] << Integer.SIZE | Integer.toUnsignedLong(rows[at + LANES]);
}
}
