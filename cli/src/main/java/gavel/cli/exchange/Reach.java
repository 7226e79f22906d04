package gavel.cli.exchange;

import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Where a suspension or a revocation has voided bids. Its outcome speaks only of the auctions that were unsettled when it was logged.
 *
 * @param missed those in which the bids count, and which were unsettled or had yet to close when it was first given
 * @param unknown those that have closed and settled since, if the validators have retired, or their cluster never had the account
 * @param earlier those of the last close before that, if the bids count there. The order may have been given on another machine first
 */
record Reach(List<Named> reached, List<Named> missed, List<Named> unknown, List<Named> earlier) {
    record Named(Digest auction, String name) {
        @Override
        public String toString() {
            return name + " (" + auction + ")";
        }
    }

    /** @param isVoid says whether the bids are void in a settled auction, unless the validators refuse to */
    static Reach of(
            Outcome.Barred outcome, List<AuctionInfo> all, long givenNs, Function<Digest, Optional<Boolean>> isVoid) {
        long lastCloseNs = all.stream()
                .filter(auction -> auction.stage() == Stage.SETTLED && auction.closeNs() <= givenNs)
                .mapToLong(AuctionInfo::closeNs)
                .max()
                .orElse(givenNs);
        Reach reach = new Reach(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (AuctionInfo auction : all) {
            Named named = new Named(auction.id(), auction.name());
            if (outcome.missed().contains(auction.id())) {
                reach.missed.add(named);
            } else if (outcome.reached().contains(auction.id())) {
                reach.reached.add(named);
            } else if (auction.stage() == Stage.SETTLED && auction.closeNs() > givenNs) {
                reach.addSettled(named, isVoid);
            } else if (auction.stage() == Stage.SETTLED && auction.closeNs() == lastCloseNs) {
                reach.addEarlier(named, isVoid);
            }
        }
        return reach;
    }

    void addAll(Reach other) {
        reached.addAll(other.reached);
        missed.addAll(other.missed);
        unknown.addAll(other.unknown);
        earlier.addAll(other.earlier);
    }

    void addUnknownCluster(Digest cluster) {
        unknown.add(new Named(cluster, "the last auctions of an earlier cluster"));
    }

    private void addSettled(Named auction, Function<Digest, Optional<Boolean>> isVoid) {
        isVoid.apply(auction.auction())
                .map(it -> it ? reached : missed)
                .orElse(unknown)
                .add(auction);
    }

    private void addEarlier(Named auction, Function<Digest, Optional<Boolean>> isVoid) {
        isVoid.apply(auction.auction()).ifPresent(it -> (it ? reached : earlier).add(auction));
    }
}
