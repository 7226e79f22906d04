package gavel.sim.cast;

import static gavel.sim.check.Invariant.LINKS_LEAD_INTO_THE_CUT;
import static gavel.sim.check.Invariant.NO_MASK_SERVES_TWICE;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Receipt;
import gavel.sim.world.Dice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives each of a sale's entries its link when it is first sent. Most get the real client's, and a few a false one. */
public final class Linking {
    private record Known(Bid bid, long position) {}

    private final Sale sale;
    private final Sealer sealer;
    private final Dice dice;
    private final Linker linker;
    private final Map<Bid, Bid> sent = new HashMap<>();
    private final Map<Bid, Sale.Linkable> awaitingReceipts = new HashMap<>();

    /** By shard and position. */
    private final Map<List<Long>, Boolean> writeOnly = new HashMap<>();

    private final List<Known> known = new ArrayList<>();

    public Linking(Cluster cluster, Sale sale, Linker linker, Dice dice) {
        this.sale = sale;
        this.sealer = new Sealer(cluster, sale.id());
        this.dice = dice;
        this.linker = linker;
    }

    public List<Bid> asSent(List<Bid> drafted) {
        return drafted.stream()
                .map(bid -> sent.computeIfAbsent(bid, this::link))
                .toList();
    }

    public void acknowledged(Bid bid, Receipt receipt) {
        known.add(new Known(bid, Link.position(receipt.rank().lane(), receipt.place())));
        Optional.ofNullable(awaitingReceipts.remove(bid)).ifPresent(sound -> {
            // As a resend does.
            linker.link(sound.entry());
            NO_MASK_SERVES_TWICE.require(
                    Prepared.signed(List.of(sound.entry())).equals(bid.entry()), () -> bid + " has a second link");
            linker.acknowledged(sound.entry(), receipt);
            writeOnly.put(List.of((long) bid.shard(), known.getLast().position()), sound.writeOnly());
        });
    }

    private Bid link(Bid bid) {
        Sale.Linkable sound = sale.linkable().get(bid);
        if (sound == null
                && bid.signed()
                && bid.proved()
                && bid.cents() == Amounts.UNOPENABLE
                && !bid.entry().hasLink(0)) {
            return victimOf(bid)
                    .filter(victim -> isSameKey(victim.bid(), bid)
                            && victim.position() != Link.NO_POSITION
                            && victim.bid().proved()
                            && victim.bid().entry().tag(0) == Entries.NO_TAG)
                    .map(victim -> withTrueLink(bid, victim))
                    .orElse(bid);
        }
        if (sound == null) {
            boolean isForgedBid = !bid.signed()
                    && !bid.entry().isOld()
                    && bid.entry().isSealed(0)
                    && !bid.entry().hasLink(0);
            return victimOf(bid)
                    .filter(_ -> isForgedBid)
                    .map(victim -> bid.as(new Entries(bid.withFalseLink(victim.position()))))
                    .orElse(bid);
        }
        if (bid.entry().isSealed(0) && dice.chance(0.03)) {
            return victimOf(bid)
                    .map(victim -> bid.tamperedWith(victim.position()))
                    .orElse(bid);
        }
        if (bid.entry().isSealed(0) && dice.chance(0.1)) {
            return victimOf(bid)
                    .map(victim -> bid.as(sealer.sign(bid.withFalseLink(victim.position()), List.of(sound.bidder()))))
                    .orElse(bid);
        }
        linker.link(sound.entry());
        Bid linked = bid.as(Prepared.signed(List.of(sound.entry())));
        awaitingReceipts.put(linked, sound);
        List<Long> target = List.of((long) bid.shard(), linked.entry().link(0).position());
        LINKS_LEAD_INTO_THE_CUT.require(
                !linked.entry().hasLink(0) || writeOnly.containsKey(target),
                () -> bid + " links to a place with no receipt in its own auction and shard");
        LINKS_LEAD_INTO_THE_CUT.require(
                !linked.entry().hasLink(0) || writeOnly.getOrDefault(target, sound.writeOnly()) == sound.writeOnly(),
                () -> "only one end of the link in " + bid + " is write-only");
        return linked;
    }

    /** A dishonest bidder knows its own bids' keys. Here they come from the cluster's secret. */
    private Bid withTrueLink(Bid bid, Known target) {
        BidKey hidden = keyOf(target.bid());
        BidKey masked = keyOf(bid).follow(new Link(target.position(), hidden.high(), hidden.low()));
        ByteBuffer bytes = ByteBuffer.wrap(bid.withFalseLink(target.position()));
        bytes.position(Entries.LINK_AT + Long.BYTES).putLong(masked.high()).putLong(masked.low());
        return bid.as(sealer.sign(
                bytes.array(), List.of(sale.bidders().get(sale.bids().indexOf(bid)))));
    }

    private BidKey keyOf(Bid bid) {
        Cluster cluster = sealer.cluster();
        Scalar secret = Keys.of(
                        new Size(cluster.size(), cluster.quorum(), cluster.shards()),
                        cluster.roster().rules())
                .whole();
        Element k = Group.standard()
                .decode(bid.entry().ciphertext(0).u().bytes())
                .multiply(secret)
                .element();
        return bid.entry().bidKey(sale.id(), 0, k);
    }

    private static boolean isSameKey(Bid one, Bid other) {
        return one.entry().key(0).equals(other.entry().key(0));
    }

    /** More often one of the same key than anyone's, and often a set's member. */
    private Optional<Known> victimOf(Bid bid) {
        boolean anyones = dice.chance(0.4);
        List<Known> victims = known.stream()
                .filter(other -> other.bid().shard() == bid.shard() && (anyones || isSameKey(other.bid(), bid)))
                .toList();
        List<Known> members = victims.stream()
                .filter(victim -> victim.bid().entry().isMember(0))
                .toList();
        return dice.some(members.isEmpty() || dice.nextBoolean() ? victims : members, 1).stream()
                .findFirst();
    }
}
