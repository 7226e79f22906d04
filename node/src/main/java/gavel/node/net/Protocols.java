package gavel.node.net;

import gavel.protocol.Edition;
import java.util.Optional;

/**
 * The versions of the protocol between validators that one build speaks. Two processes use the newest that both have.
 *
 * <p>A release that changes a message raises {@code newest} and goes on speaking the version before it, so that validators
 * can upgrade one at a time. It asks {@link Network#protocol} which form a peer takes.
 */
public record Protocols(int oldest, int newest) {
    public static final Protocols OF_THIS_BUILD = new Protocols(5, 6);

    /** The newest rules that a build knows if it speaks this version. */
    public static Edition edition(int version) {
        return version >= 6 ? Edition.V5 : Edition.V4;
    }

    /** Empty if the two have no version in common. */
    public Optional<Integer> agreeWith(Protocols other) {
        int version = Math.min(newest, other.newest);
        return Optional.of(version).filter(_ -> version >= Math.max(oldest, other.oldest));
    }

    @Override
    public String toString() {
        return oldest == newest ? "protocol " + newest : "protocols %d to %d".formatted(oldest, newest);
    }
}
