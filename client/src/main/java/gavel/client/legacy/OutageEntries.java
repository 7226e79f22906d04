package gavel.client.legacy;

import gavel.client.trader.Ask;
import gavel.client.trader.Fact;
import gavel.client.trader.OwnBid;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.wire.Digest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The {@link Undated} entries in one listing's outbox, until the folder has given something else for their lots. Most were sent at
 * once, so they are entries like any other, but their revisions may be below those of earlier instructions. The rest were held
 * back for a read, and are never sent.
 */
public final class OutageEntries {

    private static final String NOT_SENT = "not sent: an earlier release held it back in an outage";

    private final Digest auction;
    private final IntSupplier shard;
    private final BooleanSupplier hasMarks;
    private final Set<Digest> seen = new HashSet<>();
    private final Map<Digest, Fact.Sealed> open = new LinkedHashMap<>();

    /** The supplier says whether a mark names a bid in the listing. */
    public OutageEntries(Digest auction, IntSupplier shard, BooleanSupplier hasMarks) {
        this.auction = auction;
        this.shard = shard;
        this.hasMarks = hasMarks;
    }

    /** Takes each entry of the outbox, in the order of sealing. */
    public void add(Fact.Sealed own) {
        if (own.origin().undated().isEmpty()) {
            open.values().removeIf(old -> own.entry().isMember(0) || old.lot().equals(own.lot()));
        } else if (seen.add(slot(own))) {
            open.values()
                    .removeIf(old -> old.lot().equals(own.lot()) && line(old).equals(line(own)));
            open.put(slot(own), own);
        }
    }

    /** Whether it is sure never to have left the machine: a further bid that might have doubled one on another line. */
    public boolean wasHeldBack(Fact.Sealed own) {
        return own.origin().undated().filter(it -> it.twins() > 0).isPresent()
                && !line(own).equals(Line.FIRST)
                && (KeySecrets.isOfAReference(own.entry().mark(0)) || !hasMarks.getAsBoolean());
    }

    /** The bids that were held back. */
    public Stream<OwnBid> unsent() {
        return open.values().stream().filter(this::wasHeldBack).map(this::unsent);
    }

    /**
     * Names those that the trader may still mean.
     *
     * @param stands whether the account's bids are as the entry in this slot asks, or will be once it has a receipt
     */
    public List<String> alerts(Predicate<Digest> stands) {
        return open.values().stream()
                .filter(own -> wasHeldBack(own) || !stands.test(slot(own)))
                .map(own ->
                        "your %s on %s was given in an outage with an earlier release, and %s: give it again if you still mean it, or else give another instruction for that lot"
                                .formatted(
                                        own.amount().map(ask -> "bid of " + ask).orElse("withdrawal"),
                                        own.lot(),
                                        wasHeldBack(own) ? "was not sent" : "is not what stands"))
                .distinct()
                .toList();
    }

    private OwnBid unsent(Fact.Sealed own) {
        Entries entry = own.entry();
        return new OwnBid(
                slot(own),
                own.lot(),
                line(own).toString(),
                own.amount().map(Ask::price),
                own.amount().flatMap(Ask::quantity),
                Optional.empty(),
                new Money(entry.depositCents(0)),
                own.reference(),
                OwnBid.State.EXCLUDED,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.of(NOT_SENT));
    }

    private Digest slot(Fact.Sealed own) {
        return own.entry().slot(auction, shard.getAsInt(), 0);
    }

    private Line line(Fact.Sealed own) {
        return own.entry().line(0, slot(own));
    }
}
