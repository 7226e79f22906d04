package gavel.protocol.api;

import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.stream.LongStream;

/**
 * A set of slots in the short form in which an account and a validator compare theirs. A slot's prefix is its first 8
 * bytes, and its group is its first byte. They compare a sum for each group, and list only the groups that differ.
 */
public final class SlotPrefixes {
    public static final int GROUPS = 256;
    public static final SlotPrefixes NONE = new SlotPrefixes(LongStream.empty());

    /** Sorted, and each once. */
    private final long[] prefixes;

    public SlotPrefixes(LongStream prefixes) {
        this(distinct(prefixes.toArray()));
    }

    private SlotPrefixes(long[] sorted) {
        this.prefixes = sorted;
    }

    public static SlotPrefixes of(Collection<Digest> slots) {
        return new SlotPrefixes(slots.stream().mapToLong(SlotPrefixes::prefix));
    }

    public static long prefix(Digest slot) {
        return slot.w0();
    }

    public static int group(long prefix) {
        return (int) (prefix >>> (Long.SIZE - Byte.SIZE));
    }

    public static SlotPrefixes decode(byte[] bytes) {
        long[] prefixes = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().get(prefixes);
        return new SlotPrefixes(distinct(prefixes));
    }

    public byte[] encode() {
        return pack(prefixes);
    }

    public int size() {
        return prefixes.length;
    }

    public boolean has(long prefix) {
        return Arrays.binarySearch(prefixes, prefix) >= 0;
    }

    public SlotPrefixes plus(LongStream more) {
        return plus(new SlotPrefixes(more));
    }

    /** Merges, so that a few more cost a large account one copy and no sort. */
    public SlotPrefixes plus(SlotPrefixes more) {
        long[] merged = new long[size() + more.size()];
        int count = 0;
        int from = 0;
        for (long prefix : more.prefixes) {
            int found = Arrays.binarySearch(prefixes, from, size(), prefix);
            if (found < 0) {
                int before = -found - 1 - from;
                System.arraycopy(prefixes, from, merged, count, before);
                from += before;
                count += before;
                merged[count++] = prefix;
            }
        }
        System.arraycopy(prefixes, from, merged, count, size() - from);
        return new SlotPrefixes(Arrays.copyOf(merged, count + size() - from));
    }

    public SlotPrefixes minus(SlotPrefixes some) {
        return new SlotPrefixes(Arrays.stream(prefixes).filter(prefix -> !some.has(prefix)));
    }

    public SlotPrefixes within(BitSet groups) {
        return within(groups, NONE);
    }

    /** Those in the groups that {@code except} lacks, in one pass over both. */
    public SlotPrefixes within(BitSet groups, SlotPrefixes except) {
        LongStream.Builder kept = LongStream.builder();
        int at = 0;
        for (long prefix : prefixes) {
            while (at < except.size() && except.prefixes[at] < prefix) {
                at++;
            }
            if ((at == except.size() || except.prefixes[at] != prefix) && groups.get(group(prefix))) {
                kept.add(prefix);
            }
        }
        return new SlotPrefixes(kept.build().toArray());
    }

    /**
     * A long for each group. Anyone can put entries with an account's key in a lane, so without a fresh salt they could
     * choose some whose prefixes cancel out a real one.
     */
    public byte[] sums(long salt) {
        long[] sums = new long[GROUPS];
        for (long prefix : prefixes) {
            // SplitMix64's finalizer.
            long mixed = prefix + salt;
            mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
            mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
            sums[group(prefix)] += mixed ^ (mixed >>> 31);
        }
        return pack(sums);
    }

    /** The groups in which the set with these sums may have a prefix that this one lacks. */
    public BitSet differingGroups(byte[] otherSums, long salt) {
        if (otherSums.length != GROUPS * Long.BYTES) {
            throw new IllegalArgumentException("there must be " + GROUPS + " sums");
        }
        ByteBuffer own = ByteBuffer.wrap(sums(salt));
        ByteBuffer other = ByteBuffer.wrap(otherSums);
        BitSet differing = new BitSet();
        for (int group = 0; group < GROUPS; group++) {
            long sum = other.getLong();
            differing.set(group, sum != own.getLong() && sum != 0);
        }
        return differing;
    }

    private static byte[] pack(long[] words) {
        ByteBuffer out = ByteBuffer.allocate(words.length * Long.BYTES);
        out.asLongBuffer().put(words);
        return out.array();
    }

    private static long[] distinct(long[] any) {
        Arrays.sort(any);
        int count = 0;
        for (long prefix : any) {
            if (count == 0 || any[count - 1] != prefix) {
                any[count++] = prefix;
            }
        }
        return Arrays.copyOf(any, count);
    }
}
