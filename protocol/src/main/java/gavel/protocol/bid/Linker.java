package gavel.protocol.bid;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The only way to give a bid a {@link Link}. Validators cannot see what a link hides, so its safety rests on these rules:
 *
 * <ul>
 *   <li>The target has a verified receipt, and so is certain to be opened. A refused or late bid must stay sealed.
 *   <li>Both have one auction, shard and key. A bid for 15:00 would otherwise open at 11:00.
 *   <li>The same key reads both, or none reads either. A key would otherwise read through the link what it must not.
 * </ul>
 *
 * <p>Safe for any thread.
 */
public final class Linker {
    private record Kin(Digest auction, int shard, VerifyingKey key, VerifyingKey reader, boolean writeOnly) {
        Kin(Prepared bid) {
            this(
                    bid.auction,
                    bid.bidder.shard(),
                    bid.bidder.key().verifyingKey(),
                    bid.bidder.reader().verifyingKey(),
                    bid.writeOnly);
        }
    }

    private record Target(long position, BidKey key) {}

    private final Predicate<CertifiedHeader> isValid;

    /** The bids that have a receipt, and no link to them yet. */
    private final Map<Kin, Deque<Target>> targets = new HashMap<>();

    /** {@code isValid} must say whether a quorum has signed a receipt's header. */
    public Linker(Predicate<CertifiedHeader> isValid) {
        this.isValid = isValid;
    }

    /** Gives the entry a link, if it can have one and there is a target. Call it as late as possible. */
    public void link(Prepared entry) {
        entry.fixLink(() -> entry.key.flatMap(
                key -> take(new Kin(entry)).map(target -> key.linkTo(target.position(), target.key()))));
    }

    /**
     * Lets a later bid link to this one.
     *
     * @throws IllegalArgumentException if that is no valid receipt for it
     */
    public void acknowledged(Prepared bid, Receipt receipt) {
        Entries entry = Prepared.signed(List.of(bid));
        if (!receipt.names(bid.auction, bid.bidder.shard(), entry.leaf(0)) || !isValid.test(receipt.next())) {
            throw new IllegalArgumentException("that is no receipt for " + bid);
        }
        long position = Link.position(receipt.rank().lane(), receipt.place());
        bid.key
                .filter(key ->
                        position != Link.NO_POSITION && entry.open(0, key).isOpen())
                .ifPresent(key -> keep(new Kin(bid), new Target(position, key)));
    }

    private synchronized void keep(Kin kin, Target target) {
        targets.computeIfAbsent(kin, _ -> new ArrayDeque<>(2)).addLast(target);
    }

    /** The latest, since validators may have made shares of older ones already. */
    private synchronized Optional<Target> take(Kin kin) {
        return Optional.ofNullable(targets.get(kin)).map(Deque::pollLast);
    }
}
