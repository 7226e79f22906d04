package gavel.hostile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Random choices that favour the edges. */
final class Dice implements RandomGenerator {
    private final SplittableRandom random;

    Dice(long seed) {
        this.random = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    boolean chance(double probability) {
        return nextDouble() < probability;
    }

    <T> T pick(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    /** A count that is small, or at this limit, or past it. */
    int around(long most) {
        int limit = Math.clamp(most, 0, Integer.MAX_VALUE / 2);
        return pick(List.of(0, 1, 1, 2, nextInt(limit + 1), limit, limit, limit + 1, limit + nextInt(limit / 8 + 1)));
    }

    long oddLong() {
        return pick(List.of(
                -1L,
                0L,
                1L << 16,
                (1L << 30) - 1,
                (long) Integer.MAX_VALUE,
                1L << 31,
                Long.MAX_VALUE,
                Long.MIN_VALUE,
                nextLong()));
    }

    byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        nextBytes(bytes);
        return bytes;
    }

    /** A copy with one thing wrong, more often near its start. */
    byte[] spoil(byte[] bytes) {
        if (bytes.length <= Long.BYTES) {
            return bytes(nextInt(64));
        }
        int at = nextInt(Math.min(bytes.length - Long.BYTES, nextBoolean() ? 128 : Integer.MAX_VALUE));
        ByteBuffer copy = ByteBuffer.wrap(bytes.clone());
        return switch (nextInt(6)) {
            case 0 -> Arrays.copyOf(bytes, nextInt(2 * bytes.length));
            case 1 -> copy.putInt(at, (int) oddLong()).array();
            case 2 -> copy.putLong(at, oddLong()).array();
            case 3 -> copy.put(at, (byte) nextInt(8)).array();
            default ->
                copy.put(at, (byte) (bytes[at] ^ (1 << nextInt(Byte.SIZE)))).array();
        };
    }
}
