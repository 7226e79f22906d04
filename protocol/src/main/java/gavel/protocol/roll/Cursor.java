package gavel.protocol.roll;

import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.Stream;

/** How far an account's entries in one auction go, or how far a reader has them. */
public record Cursor(Digest auction, List<EntryChain> chains) {
    public static Cursor start(Digest auction) {
        return new Cursor(auction, List.of());
    }

    /** Its own chain of the same key and lane, which may be empty. */
    public EntryChain at(EntryChain other) {
        for (EntryChain chain : chains) {
            if (chain.key() == other.key() && chain.lane().equals(other.lane())) {
                return chain;
            }
        }
        return new EntryChain(other.key(), other.lane(), 0, Digest.ZERO);
    }

    /** How many entries it has that {@code known} lacks. */
    public long beyond(Cursor known) {
        return chains.stream()
                .mapToLong(chain -> Math.max(0, chain.count() - known.at(chain).count()))
                .sum();
    }

    /** Whether these are exactly those entries, chain by chain. */
    public boolean follows(Cursor known, Entries news) {
        if (news.count() != beyond(known)) {
            return false;
        }
        int next = 0;
        for (EntryChain chain : chains) {
            EntryChain before = known.at(chain);
            Digest head = before.head();
            for (int count = before.count(); count < chain.count(); count++) {
                head = EntryChain.link(head, news, next++);
            }
            if (before.count() <= chain.count() && !head.equals(chain.head())) {
                return false;
            }
        }
        return true;
    }

    /** The longer of each two chains. A later roll may show less, of entries that have no receipt. */
    public Cursor plus(Cursor other) {
        return new Cursor(
                auction,
                Stream.concat(
                                chains.stream()
                                        .filter(chain ->
                                                chain.count() >= other.at(chain).count()),
                                other.chains.stream()
                                        .filter(chain ->
                                                chain.count() > at(chain).count()))
                        .toList());
    }
}
