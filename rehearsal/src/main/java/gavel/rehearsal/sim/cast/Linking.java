package gavel.rehearsal.sim.cast;

import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.rehearsal.sim.world.Dice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Gives each of a sale's entries its link when it is first sent. Most get the real client's, and a few a false one. */
public final class Linking {
    private record Known(Bid bid, long position) {}

    private final Sale sale;
    private final Sealer sealer;
    private final Dice dice;
    private final Linker linker;
    private final Map<Bid, Bid> sent = new HashMap<>();
    private final Map<Bid, Prepared> awaitingReceipts = new HashMap<>();
    private final List<Known> known = new ArrayList<>();

    public Linking(Cluster cluster, Sale sale, Predicate<CertifiedHeader> isValid, Dice dice) {
        this.sale = sale;
        this.sealer = new Sealer(cluster, sale.id());
        this.dice = dice;
        this.linker = new Linker(isValid);
    }

    public List<Bid> asSent(List<Bid> drafted) {
        return drafted.stream()
                .map(bid -> sent.computeIfAbsent(bid, this::link))
                .toList();
    }

    public void acknowledged(Bid bid, Receipt receipt) {
        known.add(new Known(bid, Link.position(receipt.rank().lane(), receipt.place())));
        Optional.ofNullable(awaitingReceipts.remove(bid)).ifPresent(entry -> linker.acknowledged(entry, receipt));
    }

    private Bid link(Bid bid) {
        Sale.Linkable sound = sale.linkable().get(bid);
        if (sound == null) {
            boolean isForgedBid = !bid.signed()
                    && !bid.isRetired()
                    && bid.entry().isSealed(0)
                    && !bid.entry().hasLink(0);
            return victimOf(bid)
                    .filter(_ -> isForgedBid)
                    .map(victim -> bid.as(new Entries(bid.withFalseLink(victim.position()))))
                    .orElse(bid);
        }
        if (bid.entry().isSealed(0) && dice.chance(0.1)) {
            return victimOf(bid)
                    .map(victim -> bid.as(sealer.sign(bid.withFalseLink(victim.position()), List.of(sound.bidder()))))
                    .orElse(bid);
        }
        linker.link(sound.entry());
        Bid linked = bid.as(Prepared.signed(List.of(sound.entry())));
        awaitingReceipts.put(linked, sound.entry());
        return linked;
    }

    /** More often one of the same key than anyone's. */
    private Optional<Known> victimOf(Bid bid) {
        boolean anyones = dice.chance(0.4);
        List<Known> victims = known.stream()
                .filter(other -> other.bid().shard() == bid.shard()
                        && (anyones
                                || other.bid().entry().key(0).equals(bid.entry().key(0))))
                .toList();
        return dice.some(victims, 1).stream().findFirst();
    }
}
