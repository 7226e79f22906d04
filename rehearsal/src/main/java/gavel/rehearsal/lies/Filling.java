package gavel.rehearsal.lies;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills a second lane for as long as the voters go on voting. It records no stamp, so nothing in it is firm before the
 * cut, and all of its share work is left for after the close. It is for a day of one auction.
 */
final class Filling implements Deceit {
    /** What the lane is filled with. */
    enum Stuffing {
        /** Sound bids under the liar's own key, which is no account's. */
        JUNK,
        /** Traders' entries from the other lanes, over and over. */
        COPIES
    }

    private static final int ENTRIES_IN_A_BATCH = 1024;
    private static final Duration ASK_AGAIN = Duration.ofMillis(500);

    private final Forger forger;
    private final Stuffing stuffing;
    private final LaneId lane;
    private final List<Entries> overheard = new ArrayList<>();
    private final Queue<Entries> sealed = new ArrayDeque<>();
    private final Set<Integer> voters = new HashSet<>();
    private @Nullable Batch top;
    private @Nullable BatchId uncertified;
    private int sealing;

    Filling(Forger forger, Stuffing stuffing) {
        this.forger = forger;
        this.stuffing = stuffing;
        this.lane = new LaneId(forger.peer().validator(), Integer.MAX_VALUE - 2 - stuffing.ordinal());
    }

    @Override
    public void hear(Peer from, Message message) {
        if (!(message instanceof LaneMessage.Tick tick)) {
            return;
        }
        if (stuffing == Stuffing.COPIES && overheard.size() < ENTRIES_IN_A_BATCH) {
            tick.batch()
                    .filter(batch -> batch.header().lane().boot() < lane.boot())
                    .map(Batch::entries)
                    .ifPresent(this::overhear);
        }
        if (uncertified != null
                && tick.votes().stream().anyMatch(list -> list.batches().ids().contains(uncertified))
                && voters.add(from.validator())
                && voters.size() >= forger.cluster().quorum()) {
            uncertified = null;
        }
        while (stuffing == Stuffing.JUNK
                && sealing + sealed.size() < Math.ceilDiv(forger.host().workers(), 2)) {
            sealing++;
            forger.host().work(Host.Priority.URGENT, () -> junk(tick.auction()), entries -> {
                sealing--;
                sealed.add(entries);
            });
        }
        if (uncertified == null) {
            stuff(tick.auction());
        }
    }

    private void overhear(Entries entries) {
        for (int i = 0; i < entries.count() && overheard.size() < ENTRIES_IN_A_BATCH; i++) {
            overheard.add(entries.only(i));
        }
    }

    private void stuff(Digest auction) {
        if (!sealed.isEmpty()) {
            propose(auction, sealed.remove());
        } else if (!overheard.isEmpty()) {
            List<Entries> copies = new ArrayList<>();
            while (copies.size() < ENTRIES_IN_A_BATCH) {
                copies.add(overheard.get(copies.size() % overheard.size()));
            }
            overheard.clear();
            propose(auction, Entries.concat(copies));
        }
    }

    private Entries junk(Digest auction) {
        Sealer.Bidder nobody =
                new Sealer.Bidder(forger.identity(), forger.peer().shard());
        Supplier<Sealer.Value> draft =
                () -> Sealer.Value.onNewLine(nobody, 0, Revision.EARLIEST, Money.ZERO, Money.ZERO, forger.random());
        return new Sealer(forger.cluster(), auction)
                .seal(Stream.generate(draft).limit(ENTRIES_IN_A_BATCH).toList(), forger.random());
    }

    private void propose(Digest auction, Entries entries) {
        top = forger.extend(auction, lane, Optional.ofNullable(top), entries, BatchHeader.NO_AIM, List.of());
        uncertified = top.id();
        voters.clear();
        // Its own core votes too, in ticks that it does not hear.
        voters.add(lane.owner());
        offer(top);
    }

    private void offer(Batch batch) {
        if (batch.id().equals(uncertified)) {
            forger.broadcast(forger.propose(batch));
            forger.host().after(ASK_AGAIN, () -> {
                if (batch.id().equals(uncertified)) {
                    forger.broadcast(new LaneMessage.AskVotes(batch.header().auction(), List.of(batch.promise())));
                }
                offer(batch);
            });
        }
    }
}
