package gavel.protocol.roll;

import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a roll tells everyone.
 *
 * @param first the position of the first of these auctions in the list of all
 * @param placement the id of the present one, unless that is the roster's
 * @param auctions the last few that have ended, in that order, and then all the others
 * @param successor the cluster that this one has handed over to, if it has
 */
public record Schedule(
        int first, @Added Optional<Digest> placement, List<AuctionInfo> auctions, Optional<Digest> successor) {
    private static final int ENDED = 4;
    private static final Domain ROLL = new Domain("roll");

    /** One under the roster's placement. */
    public Schedule(int first, List<AuctionInfo> auctions, Optional<Digest> successor) {
        this(first, Optional.empty(), auctions, successor);
    }

    public static Schedule of(Ledger ledger) {
        int first = Math.max(0, ledger.endedCount() - ENDED);
        return new Schedule(
                first,
                ledger.placements().present().placementId(),
                Stream.concat(
                                IntStream.range(first, ledger.endedCount())
                                        .mapToObj(place -> ledger.ended(place).id()),
                                ledger.unsettled().stream().map(Auction::id))
                        .map(id -> AuctionInfo.of(ledger, id))
                        .toList(),
                ledger.successor());
    }

    /** The auction with this id, or else the latest with this name, if it is surely among these. */
    public Optional<AuctionInfo> find(String nameOrId) {
        Function<AuctionInfo, String> key =
                nameOrId.length() == 2 * Digest.SIZE ? it -> it.id().toString() : AuctionInfo::name;
        return auctions.reversed().stream()
                .filter(it -> key.apply(it).equals(nameOrId))
                .findFirst();
    }

    /** What the validators vote for, given the root of the askers' leaves. */
    public Digest statement(Digest root) {
        return ROLL.hash(this, root);
    }
}
