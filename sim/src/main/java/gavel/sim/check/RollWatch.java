package gavel.sim.check;

import static gavel.sim.check.Invariant.EXTRACTS_ARE_CURRENT;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Own;
import gavel.protocol.roll.Schedule;
import gavel.sim.cast.Trader;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** What had been confirmed when a trader asked for an extract, which any extract that verifies for that question must reflect. */
public final class RollWatch {
    private final Trader trader;
    private final VerifyingKey key;
    private final List<Machine> honest;
    private final Supplier<List<AuctionWatch>> auctions;
    private final long askedNs;
    private final Map<Digest, AuctionInfo> listed = new LinkedHashMap<>();
    private boolean revoked;

    /** The honest machines are those of every shard. */
    public RollWatch(
            Trader trader, VerifyingKey key, List<Machine> honest, Supplier<List<AuctionWatch>> auctions, long nowNs) {
        this.trader = trader;
        this.key = key;
        this.honest = honest;
        this.auctions = auctions;
        this.askedNs = nowNs;
        honest.stream()
                .flatMap(machine -> machine.validator().stream())
                .map(validator -> validator.log().ledger())
                .max(Comparator.comparingLong(Ledger::height))
                .ifPresent(ledger -> {
                    revoked = ledger.isRevoked(key);
                    ledger.unsettled().forEach(it -> listed.put(it.id(), AuctionInfo.of(ledger, it.id())));
                    ledger.ended().forEach(it -> listed.put(it.id(), AuctionInfo.of(ledger, it.id())));
                });
    }

    /** It has been shown the leaves of the entries that this extract and the trader's earlier ones have shown */
    public void require(Extract extract, Set<Digest> shown) {
        EXTRACTS_ARE_CURRENT.require(
                !revoked || extract.own().isEmpty(), () -> "a revoked key reads " + trader.account());
        Schedule schedule = extract.schedule();
        EXTRACTS_ARE_CURRENT.require(
                schedule.first() + schedule.auctions().size() >= listed.size(), () -> "an extract lacks an auction");
        schedule.auctions().forEach(this::requireNoEarlier);

        for (Own.Holding holding : extract.holdings()) {
            auctions.get().stream()
                    .filter(auction ->
                            auction.sale().id().equals(holding.cursor().auction()))
                    .flatMap(auction -> auction.confirmed(atNs -> atNs < askedNs || isThrough(extract, atNs))
                            .filter(bid -> bid.shard() == auction.shardOf(trader.account())))
                    .filter(bid -> holding.keys().all().contains(bid.entry().key(0)))
                    .forEach(bid -> EXTRACTS_ARE_CURRENT.require(
                            shown.contains(bid.leaf()),
                            () -> bid + " had a receipt, and an extract for " + key + " lacks it"));
        }
    }

    private void requireNoEarlier(AuctionInfo info) {
        AuctionInfo before = listed.getOrDefault(info.id(), info);
        EXTRACTS_ARE_CURRENT.require(
                info.stage().compareTo(before.stage()) >= 0
                        && info.withdrawnLots().containsAll(before.withdrawnLots()),
                () -> "an extract has " + info + " after " + before);
    }

    /** Whether no honest clock had reached the time up to which the extract claims to be whole. */
    private boolean isThrough(Extract extract, long atNs) {
        long throughNs = extract.throughNs();
        return honest.stream().allMatch(machine -> machine.latestWallNsAt(atNs) < throughNs);
    }
}
