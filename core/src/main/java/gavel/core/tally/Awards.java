package gavel.core.tally;

import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.ProvedWins;
import gavel.protocol.tally.Winners;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * This shard's certified {@link Winners}, for the crowd that asks just after a close. They are never stored, since anyone
 * who comes later can work out its own from the result and its rows. Safe from any thread.
 */
public final class Awards {
    /** They are private if an account's wins are for it alone to read. */
    public record Signed(Winners winners, Certificate certificate, boolean isPrivate) {
        public ProvedWins of(String account) {
            return winners.prove(account, certificate);
        }
    }

    private static final int KEPT = 8;

    /** A value is empty while it is being made. */
    private final SequencedMap<Digest, Optional<Signed>> byAuction = new LinkedHashMap<>();

    /** Whether they are likely to be here in a moment. {@link Results#subscribe} tells when that changes. */
    public synchronized boolean areComing(Digest auction) {
        return Optional.empty().equals(byAuction.get(auction));
    }

    public synchronized Optional<Signed> of(Digest auction) {
        return byAuction.getOrDefault(auction, Optional.empty());
    }

    synchronized void put(Digest auction, Optional<Signed> signed) {
        byAuction.put(auction, signed);
        if (byAuction.size() > KEPT) {
            byAuction.pollFirstEntry();
        }
    }

    synchronized void forget(Digest auction) {
        byAuction.remove(auction);
    }
}
