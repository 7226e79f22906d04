package gavel.protocol.bid;

import gavel.wire.Digest;
import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Tells apart one account's bids on one lot. Each entry gives a line a whole new value. A line is a number from 1, a
 * {@link KeySecrets#namedLine keyed hash}, or the start of a plain bid's slot. Lines sort as their bytes do.
 */
public record Line(long high, long low) implements Fixed, Comparable<Line> {
    public static final int SIZE = 16;
    public static final Line FIRST = numbered(1);
    private static final Pattern HASHED = Pattern.compile("[0-9a-fA-F]{32}");
    private static final Pattern NUMBERED = Pattern.compile("[0-9]{1,18}");

    public static Line numbered(long number) {
        if (number < 1) {
            throw new IllegalArgumentException("lines are numbered from 1, not " + number);
        }
        return new Line(0, number);
    }

    /** The line of the plain bid in this slot. */
    public static Line startOf(Digest slot) {
        return new Line(slot.w0(), slot.w1());
    }

    public static Line fromBytes(byte[] bytes) {
        if (bytes.length != SIZE) {
            throw new MalformedException("a line is 16 bytes, not " + bytes.length);
        }
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Line(in.getLong(), in.getLong());
    }

    /** Reads what {@link #toString} wrote. */
    public static Line parse(String text) {
        if (HASHED.matcher(text).matches()) {
            return fromBytes(HexFormat.of().parseHex(text));
        }
        if (NUMBERED.matcher(text).matches()) {
            return numbered(Long.parseLong(text));
        }
        throw new IllegalArgumentException("a line is a number from 1 or 32 hex digits, not \"" + text + "\"");
    }

    /** Empty unless it is a numbered line. */
    public OptionalLong number() {
        return high == 0 && low > 0 && low < 1_000_000_000_000_000_000L ? OptionalLong.of(low) : OptionalLong.empty();
    }

    /** What names it in a table, given the number of its key there. */
    public Digest of(int key, int lot) {
        return new Digest(high, low, key, lot);
    }

    @Override
    public byte[] bytes() {
        return ByteBuffer.allocate(SIZE).putLong(high).putLong(low).array();
    }

    @Override
    public int compareTo(Line other) {
        return high != other.high ? Long.compareUnsigned(high, other.high) : Long.compareUnsigned(low, other.low);
    }

    /** Its number, or else 32 hex digits. */
    @Override
    public String toString() {
        return number().isPresent() ? Long.toString(low) : HexFormat.of().formatHex(bytes());
    }
}
