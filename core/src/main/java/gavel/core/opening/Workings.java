package gavel.core.opening;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Run;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The proofs that this validator has checked in one chunk, and its shares of those ciphertexts. Openers may ask for
 * different positions, and none is worked on twice. In a third of the validators it stays empty. Only jobs may work on it.
 */
final class Workings {
    private final ThresholdKey key;

    /** By position in the chunk, one more than its number in {@link #checked}. */
    private int[] numbers = {};

    private @Nullable Chunk checked;

    /** Of the first so many valid ciphertexts. */
    private final Map<Form, Elements> shares = new EnumMap<>(Form.class);

    private volatile int heapBytes;

    Workings(ThresholdKey key) {
        this.key = key;
    }

    /** A number for each position, and a u and a share for each that it has checked. It does not wait for a job. */
    int heapBytes() {
        return heapBytes;
    }

    synchronized Chunk checked(Run run, Places skipped) {
        int[] positions = skipped.rest(run.size());
        return including(run, positions).select(numbersOf(positions));
    }

    synchronized Elements shares(Run run, Places skipped, Gate.Permit permit, Form form) {
        int[] positions = skipped.rest(run.size());
        Chunk all = including(run, positions);
        Elements made = shares.getOrDefault(form, new Elements(new byte[0]));
        if (made.size() < all.openable().count()) {
            made = made.followedBy(permit.shares(all.validFrom(made.size())));
            shares.put(form, made);
        }
        return made.select(all.openable().ranksOf(numbersOf(positions)));
    }

    private Chunk including(Run run, int[] positions) {
        numbers = Arrays.copyOf(numbers, Math.max(numbers.length, run.size()));
        int[] missing = Arrays.stream(positions)
                .filter(position -> numbers[position] == 0)
                .toArray();
        if (checked == null || missing.length > 0) {
            int known = checked == null ? 0 : checked.openable().size();
            Chunk more = run.check(key, missing);
            checked = checked == null ? more : checked.followedBy(more);
            for (int i = 0; i < missing.length; i++) {
                numbers[missing[i]] = known + i + 1;
            }
            heapBytes = Integer.BYTES * numbers.length
                    + 2 * Element.SIZE * checked.openable().count();
        }
        return checked;
    }

    private int[] numbersOf(int[] positions) {
        return Arrays.stream(positions).map(position -> numbers[position] - 1).toArray();
    }
}
