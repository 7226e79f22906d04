package gavel.protocol.ledger;

import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Placement;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Every placement that a ledger has had, each as the cluster under it. Any thread may read it. */
public final class Placements {
    /** The pins and addresses of all of them together, since the ledger keeps them for good. */
    public static final int MAX_ROWS = 500_000;

    /** One with the height of the block that ordered it. */
    public record Placed(long height, Placement placement) {}

    private final Accounts accounts;
    private final NavigableMap<Long, Cluster> byHeight = new ConcurrentSkipListMap<>();
    private final Map<Digest, Cluster> byAuction = new ConcurrentHashMap<>();
    private volatile Cluster present;

    Placements(Cluster first, Accounts accounts) {
        this.accounts = accounts;
        this.present = first;
        byHeight.put(0L, first);
    }

    /** That of every unsettled auction, and of the next. */
    public Cluster present() {
        return present;
    }

    /** The one that the auction was listed under, or else the present one. */
    public Cluster of(Digest auction) {
        return byAuction.getOrDefault(auction, present);
    }

    /** By its {@link Cluster#placementId}. */
    public Optional<Placement> find(Digest id) {
        return byHeight.descendingMap().values().stream()
                .filter(cluster -> cluster.placementId().equals(Optional.of(id)))
                .map(Cluster::placement)
                .findFirst();
    }

    /** Whether today's processes of a shard have a part in the auction. Those that a later placement added have none. */
    public boolean involves(int shard, Digest auction) {
        Cluster then = of(auction);
        return shard < then.shards() && then.placement().since(shard) >= present.addressesSince(shard);
    }

    /** @param unsettled the name of such an auction, if there is one */
    Ruling rule(Placement next, Optional<String> unsettled, int auctions, Ledger ledger) {
        Placement last = present.placement();
        if (next.equals(last)) {
            return Ruling.REPEATED;
        }
        RefusedException.unless(ledger.rules().has(Edition.V6), Refusal.OLDER_RULES, "");
        RefusedException.unless(next.follows(last, present.size()), Refusal.BAD_PLACEMENT, "");
        RefusedException.unless(unsettled.isEmpty(), Refusal.BETWEEN_AUCTIONS, unsettled.orElse(""));
        RefusedException.unless(next.shards() >= last.shards() || next.auctions() == auctions, Refusal.UNARCHIVED, "");
        int kept =
                byHeight.values().stream().mapToInt(it -> rows(it.placement())).sum();
        RefusedException.unless(kept + rows(next) <= MAX_ROWS, Refusal.TOO_MANY_PINS, "");
        return Ruling.applied(() -> place(new Placed(ledger.height(), next)));
    }

    /** A listing has a block to itself, so its height tells. */
    Cluster note(Digest auction, long listedAt) {
        return byAuction.computeIfAbsent(
                auction, _ -> byHeight.floorEntry(listedAt).getValue());
    }

    List<Placed> image() {
        return byHeight.tailMap(0L, false).entrySet().stream()
                .map(it -> new Placed(it.getKey(), it.getValue().placement()))
                .toList();
    }

    void restore(List<Placed> all) {
        all.stream()
                .filter(it -> it.placement.number() > present.placement().number())
                .forEach(this::follow);
        accounts.place(present);
    }

    private void place(Placed next) {
        follow(next);
        accounts.place(present);
    }

    private void follow(Placed next) {
        present = present.under(next.placement);
        byHeight.put(next.height, present);
    }

    private static int rows(Placement placement) {
        return 1
                + placement.pins().size()
                + placement.added().stream()
                        .mapToInt(it -> it.endpoints().size())
                        .sum();
    }
}
