package gavel.protocol.api;

import gavel.protocol.lane.Batch;
import gavel.protocol.log.Block;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.SlotFate;
import java.util.List;
import java.util.Optional;

/** The replies that are lists. Where there is a {@code next}, the list goes on there. */
public final class Replies {
    private Replies() {}

    public record Auctions(List<AuctionInfo> auctions, Optional<Integer> next) {}

    public record Balances(List<Balance> balances, Optional<Integer> next) {}

    /** Where a page of the revealed set is: the query parameters that ask for it. */
    public record Place(int lot, int page) {
        /** The place after {@code page}, unless that is the last page of {@code lastLot}. */
        public static Optional<Place> after(Page page, int lastLot) {
            if (!page.endsLot()) {
                return Optional.of(new Place(page.lot(), page.number() + 1));
            }
            return page.lot() < lastLot ? Optional.of(new Place(page.lot() + 1, 0)) : Optional.empty();
        }
    }

    public record Pages(List<ProvedPage> pages, Optional<Place> next) {}

    /** One for each slot, in the order asked. */
    public record Fates(List<SlotFate> fates) {}

    /** A run of the log, lowest first. It may stop short of the height asked for. */
    public record Blocks(List<Block> blocks) {}

    /** A run of one lane, highest first. Each batch names the one below it. */
    public record Batches(List<Batch> batches) {}

    public record SnapshotPage(byte[] bytes) {}
}
