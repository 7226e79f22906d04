package gavel.sim.check;

import static gavel.sim.check.Invariant.RULES_FOLLOW_THE_LOG;

import gavel.protocol.Edition;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Ledger;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Which rules hold after each block and in each auction, from the order of the log's commands alone. */
final class RulesWatch {
    private final NavigableMap<Long, Edition> fromHeight = new TreeMap<>();
    private final Map<Digest, Edition> byAuction = new LinkedHashMap<>();

    RulesWatch(Edition first) {
        fromHeight.put(0L, first);
    }

    Edition now() {
        return fromHeight.lastEntry().getValue();
    }

    Edition of(Digest auction) {
        return Objects.requireNonNull(byAuction.get(auction));
    }

    void list(Digest auction) {
        byAuction.put(auction, now());
    }

    void adopt(long height, Edition next) {
        RULES_FOLLOW_THE_LOG.require(!now().has(next), () -> "block " + height + " adopts " + next + " again");
        fromHeight.put(height, next);
    }

    /** Takes an honest process's ledger. */
    void inspect(Machine machine, Ledger ledger) {
        RULES_FOLLOW_THE_LOG.require(
                ledger.rules() == fromHeight.floorEntry(ledger.height()).getValue(),
                () -> machine + " has " + ledger.rules() + " at height " + ledger.height());
        byAuction.forEach((auction, listedUnder) -> {
            if (ledger.auction(auction).isPresent() || ledger.ended(auction).isPresent()) {
                AuctionInfo info = AuctionInfo.of(ledger, auction);
                RULES_FOLLOW_THE_LOG.require(
                        info.rules() == listedUnder, () -> machine + " has " + info.rules() + " for " + info.name());
            }
        });
    }
}
