package gavel.protocol.bid;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * What the entry that completes a set says of it. A set's entries have one key, one revision and one tag, and count
 * together or not at all.
 *
 * @param slots the hash of the members' slots, in the order of their indexes
 */
public record Commit(int count, Digest slots) {
    private static final Domain SLOTS = new Domain("set-slots");

    public static Commit of(List<Digest> slots) {
        MessageDigest sha = SLOTS.start();
        slots.forEach(slot -> sha.update(slot.bytes()));
        return new Commit(slots.size(), Digest.read(sha.digest(), 0));
    }

    /**
     * The set's members in the order of their indexes, if it is complete. Only its key can make rivals for one index. Of
     * those the lowest slot is tried, since trying every choice could take for ever.
     *
     * @param candidates the caller's numbers for the well-signed members that have this commit's key, revision and tag
     */
    public Optional<int[]> members(int[] candidates, IntUnaryOperator indexOf, IntFunction<Digest> slotOf) {
        if (candidates.length < count) {
            return Optional.empty();
        }
        int[] members = new int[count];
        Digest[] lowest = new Digest[count];
        for (int candidate : candidates) {
            int index = indexOf.applyAsInt(candidate);
            Digest slot = slotOf.apply(candidate);
            if (index < count && (lowest[index] == null || slot.compareTo(lowest[index]) < 0)) {
                members[index] = candidate;
                lowest[index] = slot;
            }
        }
        List<Digest> found = Arrays.asList(lowest);
        return Optional.of(members).filter(_ -> !found.contains(null) && equals(of(found)));
    }
}
