package gavel.node.net;

import java.util.Optional;

/**
 * The versions of the protocol between validators that one build speaks. Two processes use the newest that both have.
 *
 * <p>A release that changes a message raises {@code newest} and goes on speaking the version before it, so that validators
 * can upgrade one at a time. It asks {@link Network#protocol} which form a peer takes.
 */
public record Protocols(int oldest, int newest) {
    public static final Protocols OF_THIS_BUILD = new Protocols(5, 5);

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
