package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.close.Cut;
import gavel.protocol.market.Capacity;
import gavel.protocol.opening.Blind;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.Charges;
import gavel.protocol.tally.Settlement;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One auction as the log has it. Only the ledger changes it, and it stays usable after the auction has ended. */
public final class Auction {
    private final Digest id;
    private final int number;
    private final long listedAt;
    private final boolean listedSinceUpgrade;
    private final boolean hasLines;
    private final Edition rules;
    private final Cluster cluster;
    private final Instruction.ListAuction terms;
    private final NavigableMap<Integer, Cut> cuts = new TreeMap<>();
    private final NavigableMap<Integer, List<Blind>> blinds = new TreeMap<>();
    private final Set<Integer> held = new TreeSet<>();
    private Stage stage = Stage.OPEN;
    private Bidders bidders;
    private volatile int accountsAtFirstCut = Integer.MAX_VALUE;

    /** It is replaced and never changed, since the tally reads it on other threads. */
    private volatile BitSet withdrawn = new BitSet();

    private volatile List<Integer> withdrawnLots = List.of();

    private Amendments amendments;
    private volatile Capacity capacity = Capacity.AS_LISTED;

    private @Nullable CloseEntry closeEntry;
    private @Nullable Unlock unlock;
    private @Nullable Settlement settlement;

    Auction(
            Digest id,
            int number,
            long listedAt,
            boolean listedSinceUpgrade,
            boolean hasLines,
            Edition rules,
            Cluster cluster,
            Instruction.ListAuction terms,
            Accounts accounts) {
        this.id = id;
        this.number = number;
        this.listedAt = listedAt;
        this.listedSinceUpgrade = listedSinceUpgrade;
        this.hasLines = hasLines;
        this.rules = rules;
        this.cluster = cluster;
        this.terms = terms;
        this.amendments = new Amendments(id, 0, List.of());
        this.bidders = accounts.live(number, id);
    }

    public Digest id() {
        return id;
    }

    /** The height of the block that listed it. */
    public long listedAt() {
        return listedAt;
    }

    /** False if a release up to 2.0.0 listed it. See {@link Ledger#upgradedAt}. */
    public boolean listedSinceUpgrade() {
        return listedSinceUpgrade;
    }

    /** Whether its bids are lines. If not, a release up to 3.0.0 listed it, and it closes under that release's rules. */
    public boolean hasLines() {
        return hasLines;
    }

    /** The ledger's when it was listed. */
    public Edition rules() {
        return rules;
    }

    /** The cluster under the placement that it was listed with. */
    public Cluster cluster() {
        return cluster;
    }

    public Instruction.ListAuction terms() {
        return terms;
    }

    public Listing listing() {
        return terms.listing();
    }

    /** As the exchange sent them: each body has the right length, and no proof has been checked. */
    public List<Ciphertext> reserves() {
        return terms.reserves();
    }

    public Stage stage() {
        return stage;
    }

    public Optional<Cut> cut(int shard) {
        return Optional.ofNullable(cuts.get(shard));
    }

    public boolean held(int shard) {
        return held.contains(shard);
    }

    /** Every copy of every blind, in validator order. */
    public List<Blind> blinds() {
        return blinds.values().stream().flatMap(List::stream).toList();
    }

    /** Its first copy. */
    public Optional<Blind> blind(int validator) {
        return Optional.ofNullable(blinds.get(validator)).map(List::getFirst);
    }

    /** Empty while it is open, and also if this ledger jumped over its settlement by a snapshot. */
    public Optional<CloseEntry> closeEntry() {
        return Optional.ofNullable(closeEntry);
    }

    public Optional<Unlock> unlock() {
        return Optional.ofNullable(unlock);
    }

    public Optional<CertifiedResult> result() {
        return Optional.ofNullable(settlement).map(Settlement::result);
    }

    /** What its settlement charged in each shard for divisible lots. It is empty if it has none. */
    public List<Charges> charges() {
        return Optional.ofNullable(settlement).flatMap(Settlement::charges).orElse(List.of());
    }

    public Bidders bidders() {
        return bidders;
    }

    /**
     * The keys whose entries get no shares in this shard: barred ones, and those of other shards' accounts, which only a liar's lane
     * has. They are fixed by the first cut, since a shard may then finish its shares.
     */
    public Predicate<VerifyingKey> barredIn(int shard) {
        Bidders known = bidders;
        return key -> {
            int account = known.number(key);
            boolean livesElsewhere = account >= 0 && account < accountsAtFirstCut && known.shard(account) != shard;
            return (livesElsewhere && rules.has(Edition.V5)) || known.isBarred(key);
        };
    }

    /** Whether the exchange has taken out the lot at this position. That can happen until the first cut. Safe on any thread. */
    public boolean isWithdrawn(int lot) {
        return withdrawn.get(lot);
    }

    /** Those lots, in rising order. */
    public List<Integer> withdrawnLots() {
        return withdrawnLots;
    }

    /** Its amendments, which can come until the first cut. Safe on any thread. */
    public Capacity capacity() {
        return capacity;
    }

    /** What the lot at this position offers after those. */
    public int offeredMw(int lot) {
        return capacity.amendedMw(lot).orElseGet(() -> listing().lots().get(lot).offeredMw());
    }

    Amendments amendments() {
        return amendments;
    }

    void amend(Amendments all) {
        amendments = all;
        capacity = all.capacity();
    }

    void withdraw(List<Integer> lots) {
        BitSet all = (BitSet) withdrawn.clone();
        lots.forEach(all::set);
        withdrawn = all;
        withdrawnLots = all.stream().boxed().toList();
    }

    int number() {
        return number;
    }

    public boolean hasCuts() {
        return !cuts.isEmpty();
    }

    void setCut(int shard, Cut cut) {
        if (cuts.isEmpty()) {
            accountsAtFirstCut = bidders.count();
        }
        cuts.put(shard, cut);
    }

    void addBlind(Blind copy) {
        blinds.computeIfAbsent(copy.validator(), _ -> new ArrayList<>()).add(copy);
    }

    void hold(int shard) {
        held.add(shard);
    }

    void closeIfCut(long height, Accounts accounts) {
        if (stage == Stage.OPEN && cuts.size() == cluster.shards()) {
            stage = Stage.CLOSED;
            closeEntry = new CloseEntry(id, height, List.copyOf(cuts.values()));
            bidders = accounts.frozen(number, id);
        }
    }

    void unlockIfHeld(long height) {
        if (stage == Stage.CLOSED && held.size() == cluster.shards()) {
            stage = Stage.UNLOCKED;
            unlock = new Unlock(closeEntry().orElseThrow(), height, blinds());
        }
    }

    void settle(Settlement logged) {
        settlement = logged;
    }

    void end(Ended ended) {
        stage = ended.stage();
    }

    Snapshot.OpenAuction image() {
        List<Snapshot.ShardCut> shardCuts = new ArrayList<>();
        cuts.forEach((shard, cut) -> shardCuts.add(new Snapshot.ShardCut(shard, cut, held(shard))));
        Optional<Integer> accounts = Optional.of(accountsAtFirstCut).filter(_ -> hasCuts() && rules.has(Edition.V5));
        return new Snapshot.OpenAuction(
                id, number, listedAt, terms, Ended.unlessEmpty(withdrawnLots()), shardCuts, accounts, blinds());
    }

    void restore(Snapshot.OpenAuction image) {
        image.accountsAtFirstCut().ifPresent(count -> accountsAtFirstCut = count);
        for (Snapshot.ShardCut shard : image.cuts()) {
            cuts.put(shard.shard(), shard.cut());
            if (shard.held()) {
                hold(shard.shard());
            }
        }
        image.withdrawn().ifPresent(this::withdraw);
        blinds.clear();
        image.blinds().forEach(this::addBlind);
    }
}
