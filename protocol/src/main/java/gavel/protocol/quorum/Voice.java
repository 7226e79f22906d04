package gavel.protocol.quorum;

import gavel.protocol.Cluster;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Something that one boot of a validator said. It can outlive the disk behind it, so it never counts together with the
 * word of anyone who already knew of that validator's later boot.
 */
public interface Voice {
    int validator();

    Boots boots();

    default boolean belongsTo(Cluster cluster) {
        return cluster.has(validator()) && boots().numbers().size() == cluster.size();
    }

    /** Whether the two can count together. */
    default boolean agreesWith(Voice other) {
        return validator() != other.validator()
                && other.boots().of(validator()) <= boots().of(validator())
                && boots().of(other.validator()) <= other.boots().of(other.validator());
    }

    /** Whether these are exactly a quorum of distinct validators that can count together. */
    static boolean isQuorum(Cluster cluster, List<? extends Voice> voices) {
        return voices.size() == cluster.quorum()
                && voices.stream().allMatch(voice -> voice.belongsTo(cluster))
                && choose(voices, voices.size()).isPresent();
    }

    /** Finds {@code count} voices that can count together, if there are so many. It prefers the first ones given. */
    static <V extends Voice> Optional<List<V>> choose(Collection<V> voices, int count) {
        return voices.size() < count ? Optional.empty() : QuorumSearch.choose(List.copyOf(voices), count);
    }
}
