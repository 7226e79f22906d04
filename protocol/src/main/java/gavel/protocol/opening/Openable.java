package gavel.protocol.opening;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which of the positions that were checked, numbered from 0, have a well-signed, valid ciphertext: all {@code size} of them but those in {@code shut}.
 *
 * @param shut in rising order
 */
public record Openable(int size, List<Integer> shut) {
    static final int SHUT = -1;

    public Openable {
        shut = List.copyOf(shut);
        if (size < 0 || size > ChunkId.MAX_SIZE) {
            throw new IllegalArgumentException("no chunk has " + size + " positions");
        }
        int last = -1;
        for (int position : shut) {
            if (position <= last || position >= size) {
                throw new IllegalArgumentException("position " + position + " is out of order, or not among " + size);
            }
            last = position;
        }
    }

    static Openable of(int size, BitSet open) {
        return new Openable(
                size,
                IntStream.range(0, size).filter(at -> !open.get(at)).boxed().toList());
    }

    Openable followedBy(Openable more) {
        return new Openable(
                size + more.size,
                Stream.concat(shut.stream(), more.shut.stream().map(position -> size + position))
                        .toList());
    }

    /** How many have one. */
    public int count() {
        return size - shut.size();
    }

    /** Where the shares and keys of these positions are among those of all, leaving out the shut ones. */
    public int[] ranksOf(int[] positions) {
        int[] ranks = ranks();
        return Arrays.stream(positions)
                .map(position -> ranks[position])
                .filter(rank -> rank != SHUT)
                .toArray();
    }

    /** For each position, how many open ones come before it, or {@link #SHUT}. */
    int[] ranks() {
        int[] ranks = new int[size];
        shut.forEach(position -> ranks[position] = SHUT);
        for (int position = 0, rank = 0; position < size; position++) {
            if (ranks[position] != SHUT) {
                ranks[position] = rank++;
            }
        }
        return ranks;
    }
}
