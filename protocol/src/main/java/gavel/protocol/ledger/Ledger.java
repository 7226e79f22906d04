package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.opening.Blind;
import gavel.protocol.tally.Settlement;
import gavel.wire.Digest;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state that the control log's blocks lead to, the same on every validator and in an audit. It takes commands as
 * verified, and belongs to one thread.
 *
 * <p>At most one auction is between its close entry and its settlement. Its bidders' funds are fixed at that entry,
 * and nothing can lower them until it settles: no other auction can charge, and a payout either waits for it or was
 * left out of those funds. So a winner can always pay.
 */
public final class Ledger {
    public static final int MAX_UNSETTLED = 8;
    public static final int MAX_AUCTIONS = 100_000;

    /** Those withdrawn, amended or curtailed in all auctions together, since the ledger keeps them for good. */
    public static final int MAX_CHANGED_LOTS = 500_000;

    private record Judged(Order order, Ruling ruling) {}

    private final Cluster cluster;
    private final Accounts accounts;
    private final Placements placements;
    private final Payouts payouts;
    private final Succession succession;
    private final OrderMemory orders = new OrderMemory(this::rules);
    private final Auctions auctions;
    private final OrderRules rules;
    private long height;
    private long checkpointHeight;
    private long upgradedAt;

    /** The editions that it has adopted, by the heights of their blocks. */
    private final NavigableMap<Long, Edition> adopted = new ConcurrentSkipListMap<>();

    private volatile ExchangeKeys exchangeKeys;
    private @Nullable Auction lastSettled;
    private @Nullable Judged judged;

    public Ledger(Cluster cluster) {
        this.cluster = cluster;
        this.exchangeKeys = ExchangeKeys.of(cluster.roster());
        Cluster first = cluster.atFirst();
        this.accounts = new Accounts(first);
        this.placements = new Placements(first, accounts);
        this.payouts = new Payouts(accounts, () -> upgradedAt > 0);
        this.succession = new Succession(cluster);
        this.auctions = new Auctions(accounts, placements, () -> upgradedAt, this::rulesAt);
        this.rules = new OrderRules(this, cluster, accounts, auctions, payouts, succession, orders);
    }

    /** How many blocks it has applied. */
    public long height() {
        return height;
    }

    /** The height of the latest checkpoint, or 0. One follows a settlement that leaves no auction closed. */
    public long checkpointHeight() {
        return checkpointHeight;
    }

    /**
     * The height of the first order that is no {@link Command.OrderV1}, or 0. The rules that 2.0.0 lacked start there, so
     * that older logs lead to the checkpoints that they always had.
     */
    public long upgradedAt() {
        return upgradedAt;
    }

    /** Those of the next block. */
    public Edition rules() {
        return rulesAt(height + 1);
    }

    /** What a reader of the block or checkpoint at this height must know. Safe on any thread. */
    public Edition rulesAt(long block) {
        Map.Entry<Long, Edition> last = adopted.floorEntry(block);
        return last == null ? cluster.roster().rules() : last.getValue();
    }

    /** {@link Auction#rules} for one that has ended. */
    public Edition rules(Ended auction) {
        return rulesAt(auction.listedAt());
    }

    /** Safe on any thread. */
    public ExchangeKeys exchangeKeys() {
        return exchangeKeys;
    }

    public Placements placements() {
        return placements;
    }

    void setExchangeKeys(ExchangeKeys keys) {
        exchangeKeys = keys;
    }

    /** Why its keys may not give this order. Such a one is never logged, so that a key with no rights cannot fill the log. */
    public Optional<Refusal> objection(Order order) {
        return objection(order.keys(cluster), order);
    }

    /** The same if only these had signed it. */
    public Optional<Refusal> objection(List<VerifyingKey> signers, Order order) {
        return exchangeKeys.objection(signers, order, rules(), block -> orders.follows(order, block));
    }

    /** Whether the ledger may have forgotten it. A thief can bring that about, so it does not stop the revocation of a key. */
    public boolean isTooOld(Order order) {
        return orders.tooOld(order)
                && !exchangeKeys.wouldRevoke(order.instruction())
                && !(rules().has(Edition.V7) && order.height() <= height && orders.followsAllForgotten(order));
    }

    /** In the order listed. */
    public Collection<Auction> unsettled() {
        return List.copyOf(auctions.unsettled());
    }

    /** An unsettled auction. */
    public Optional<Auction> auction(Digest id) {
        return auctions.unsettled(id);
    }

    public Optional<Ended> ended(Digest id) {
        return auctions.ended(id);
    }

    /** In the order in which they ended. */
    public List<Ended> ended() {
        return List.copyOf(auctions.ended());
    }

    /** By its place in that order, from 0. */
    public Ended ended(int place) {
        return auctions.ended().get(place);
    }

    public int endedCount() {
        return auctions.ended().size();
    }

    /** {@link Auction#hasLines} for one that has ended. */
    public boolean hadLines(Ended auction) {
        return auctions.hasLines(auction.listedAt());
    }

    /**
     * An account's keys in an auction that is unsettled or has ended. Clients carry no instruction into a listing that has a
     * revoked key. So a bar that came too late for a cancelled listing, and too early for the next, shows as one there.
     */
    public AuctionKeys keys(Account account, Digest auction) {
        AuctionKeys keys = ownKeys(account, auction);
        return Optional.of(auction)
                .filter(_ -> account.terms().size() > 1 && keys.voided().isEmpty())
                .flatMap(auctions::postponedBy)
                .flatMap(cancelled -> barredBetween(account, cancelled.id(), auction))
                .filter(barred -> !barred.equals(keys.key()))
                .map(barred -> new AuctionKeys(keys.key(), List.of(barred), false))
                .orElse(keys);
    }

    /** The cancelled listing's key, if that is revoked. After a suspension the account keeps its key, so {@link NoKey} stands in. */
    private Optional<VerifyingKey> barredBetween(Account account, Digest cancelled, Digest next) {
        AuctionKeys before = ownKeys(account, cancelled);
        return !before.suspended() && account.wasSuspended(auctions.number(cancelled), auctions.number(next))
                ? Optional.of(NoKey.after(cancelled))
                : Optional.of(before.key()).filter(this::isRevoked);
    }

    private AuctionKeys ownKeys(Account account, Digest auction) {
        Account.Terms listed =
                account.terms().size() == 1 ? account.terms().getFirst() : account.termsIn(auctions.number(auction));
        return AuctionKeys.of(
                listed, accounts.bars().of(accounts.number(account.name()).orElseThrow()), auction);
    }

    /** Whether the exchange has revoked this key. Its entries still count in an auction that the revocation missed. */
    public boolean isRevoked(VerifyingKey key) {
        return accounts.isRevoked(key);
    }

    /** Whether an auction that closes after this time has a cut, or is settled. */
    public boolean hasCutAnAuctionAfter(long timeNs) {
        return auctions.hasCutOne(closeNs -> closeNs > timeNs);
    }

    /** Whether the order's date lets it void entries in an auction with such a close. */
    public boolean reaches(Order order, LongPredicate closeNs) {
        Stream<Auction> concerned = switch (order.instruction()) {
            case Instruction.OnOpenLots lots -> auction(lots.auction()).stream();
            case Instruction.Cancel _, Instruction.RevokeKey _ -> Stream.empty();
            case Instruction other -> auctions.unsettled().stream().filter(_ -> other.isUrgent());
        };
        return concerned.anyMatch(
                auction -> closeNs.test(auction.listing().closeNs()) && auctions.isInTime(auction, order.issuedNs()));
    }

    /** The one ended auction that stays in memory, so that a process that missed its end can still finish it. */
    public Optional<Auction> lastSettled() {
        return Optional.ofNullable(lastSettled);
    }

    public Optional<Account> account(String name) {
        return accounts.named(name);
    }

    /** The account that has, or once had, this key. */
    public Optional<Account> account(VerifyingKey key) {
        return accounts.owner(key);
    }

    /** The numbers of a shard's accounts, from this one on. */
    public IntStream accountsOf(int shard, int from) {
        return accounts.ofShard(shard, from);
    }

    /** By its number in the order enrolled, from 0. */
    public Account account(int number) {
        return accounts.get(number);
    }

    public Optional<Integer> accountNumber(String name) {
        return accounts.number(name);
    }

    public int accountCount() {
        return accounts.count();
    }

    /** The payouts that wait and the latest that were made, oldest first. */
    public List<Payout> payouts() {
        return payouts.all();
    }

    /** The number of the first of those. A payout keeps its number when older ones are dropped. */
    public int firstPayout() {
        return payouts.dropped();
    }

    /** The id of the cluster whose accounts this one took over. */
    public Optional<Digest> predecessor() {
        return succession.predecessor();
    }

    /** Whether this cluster was made to take over from another, and has yet to. */
    public boolean awaitsInheritance() {
        return succession.awaitsInheritance();
    }

    /** Whether an earlier cluster had an auction of this name, or may have had, until a {@link Instruction.Recall}. */
    public boolean mayHaveInheritedName(String auction) {
        return succession.hasName(auction) || !succession.knowsNames();
    }

    /** The id of the cluster that this one handed over to. Its log is then at an end. */
    public Optional<Digest> successor() {
        return succession.successor();
    }

    public Optional<OrderMemory.Decided> decided(Order order) {
        return orders.decided(order);
    }

    /** Whether a later order on this one's topic has taken effect. It is empty unless this one is decided and remembered. */
    public Optional<Boolean> isSuperseded(Digest order) {
        return orders.isSuperseded(order);
    }

    /** The date of the account's last readmission, even one that changed nothing, if that order is still remembered. */
    public Optional<Long> readmittedNs(String account) {
        return orders.decidedOn(new Instruction.Suspend(account, false).topic()).stream()
                .filter(order ->
                        !(order.outcome() instanceof Outcome.Barred || order.outcome() instanceof Outcome.Refused))
                .max(Comparator.comparingLong(OrderMemory.Decided::height))
                .map(OrderMemory.Decided::issuedNs);
    }

    /** The date of the last order on this topic that took effect, if that is a suspension or a revocation and is still remembered. */
    public Optional<Long> barredNs(Digest topic) {
        return orders.decidedOn(topic).stream()
                .filter(OrderMemory.Decided::tookEffect)
                .max(Comparator.comparingLong(OrderMemory.Decided::height))
                .filter(order -> order.outcome() instanceof Outcome.Barred)
                .map(OrderMemory.Decided::issuedNs);
    }

    /** Whether the command belongs in the next block. */
    public boolean wants(Command command) {
        return switch (command) {
            case Order order ->
                successor().isEmpty()
                        && decided(order).isEmpty()
                        && !isTooOld(order)
                        && objection(order).isEmpty();
            case Command.OrderV1(Order order) -> wants(order);
            case Command.Close close ->
                close.shard() >= 0
                        && close.shard() < placements.present().shards()
                        && is(
                                close.auction(),
                                auction -> auction.cut(close.shard()).isEmpty());
            case Command.Publish publish -> {
                Blind blind = publish.copies().getFirst();
                yield is(
                        blind.auction(),
                        auction -> auction.unlock().isEmpty()
                                && auction.blind(blind.validator()).isEmpty());
            }
            case Command.HoldShard(Digest id, int shard, var _) ->
                is(id, auction -> auction.cut(shard).isPresent() && !auction.held(shard));
            case Command.Settle(Settlement settlement) ->
                is(settlement.auction(), auction -> auction.closeEntry().isPresent());
            case Command.AdoptRules adopt -> successor().isEmpty() && !rules().has(adopt.edition());
        };
    }

    /**
     * Whether a wanted command must wait for a later block: a cut waits until it cannot bring its auction's close entry
     * ahead of one that closes earlier, or at the same time and was listed before. Voters see to it, since older logs have such blocks.
     */
    public boolean mustWait(Command command) {
        return command instanceof Command.Close close
                && is(
                        close.auction(),
                        auction -> auctions.unsettled().stream()
                                .anyMatch(other -> couldOvertake(auction, close.shard(), other)));
    }

    /** Of the auctions that have all their cuts, the one listed first gets the next close entry. */
    private static boolean couldOvertake(Auction auction, int shard, Auction other) {
        int order = Long.compare(other.listing().closeNs(), auction.listing().closeNs());
        return other.number() < auction.number()
                ? order <= 0 && other.cut(shard).isEmpty()
                : order < 0 && other.stage() == Stage.OPEN;
    }

    /** What would become of a wanted order if the next block held it alone. It changes nothing. */
    public Outcome judge(Order order) {
        return ruling(order).outcome();
    }

    /** Applies the next block's commands. Those that are not wanted when their turn comes do nothing. */
    public void apply(List<Command> commands) {
        height++;
        boolean settled = false;
        for (Command command : commands) {
            if (wants(command)) {
                apply(command);
                settled |= command instanceof Command.Settle;
            }
            judged = null;
        }
        for (Auction auction : auctions.unsettled()) {
            if (!auctions.anyClosed()) {
                auction.closeIfCut(height, accounts);
            }
            auction.unlockIfHeld(height);
        }
        if ((settled && !auctions.anyClosed()) || successor().isPresent()) {
            checkpointHeight = height;
        }
    }

    /** The state at a checkpoint. Taking it is cheap, and encoding it can be left to another thread. */
    public Snapshot snapshot() {
        if (checkpointHeight != height) {
            throw new IllegalStateException("height " + height + " is not a checkpoint");
        }
        Optional<Snapshot.Upgrade> upgrade = upgradedAt == 0
                ? Optional.empty()
                : Optional.of(new Snapshot.Upgrade(upgradedAt, orders.topics(), payouts.keeping()));
        Optional<Snapshot.Lines> lines = Optional.of(new Snapshot.Lines(
                        auctions.linesAt(),
                        accounts.bars().all(),
                        succession.isRecalled(),
                        accounts.allowances().rows()))
                .filter(kept -> !kept.isEmpty());
        Optional<Snapshot.V5> v5 = Optional.of(new Snapshot.V5(
                        adoptedAt(Edition.V5).orElse(0L),
                        adoptedAt(Edition.V6),
                        orders.oldReferences().image()))
                .filter(kept -> !kept.isEmpty());
        Optional<Snapshot.V6> v6 = Optional.of(new Snapshot.V6(
                        adoptedAt(Edition.V7),
                        auctions.amendments(),
                        auctions.refunds(),
                        placements.image(),
                        Optional.of(exchangeKeys).filter(keys -> !keys.equals(ExchangeKeys.of(cluster.roster())))))
                .filter(kept -> !kept.isEmpty());
        return new Snapshot(
                Snapshot.version(payouts(), upgrade, succession.names(), lines, v5, v6),
                height,
                accounts.all(),
                auctions.unsettled().stream().map(Auction::image).toList(),
                ended(),
                orders.image(),
                predecessor(),
                successor(),
                payouts(),
                upgrade,
                succession.names(),
                lines,
                v5,
                v6);
    }

    /**
     * Jumps to a later, verified state of the same log. Auctions already handed out follow the jump. It throws, and changes
     * nothing, if a listing is not the one that its id hashes: bids are sealed to the id, and opened at the listing's close.
     */
    public void restore(Snapshot snapshot) {
        for (Snapshot.OpenAuction open : snapshot.open()) {
            if (!open.terms().listing().id(cluster).equals(open.id())) {
                throw new IllegalArgumentException(
                        "the checkpoint has a listing that is not that of auction " + open.id());
            }
        }
        height = snapshot.height();
        checkpointHeight = height;
        judged = null;
        lastSettled = null;
        snapshot.v6().ifPresent(v6 -> placements.restore(v6.placements()));
        snapshot.accounts().forEach(accounts::put);
        upgradedAt = snapshot.upgrade().map(Snapshot.Upgrade::height).orElse(0L);
        snapshot.lines().ifPresent(lines -> accounts.bars().restore(lines.bars()));
        accounts.allow(snapshot.lines().map(Snapshot.Lines::allowances).orElse(List.of()));
        snapshot.lines().filter(Snapshot.Lines::recalled).ifPresent(_ -> succession.markRecalled());
        payouts.restore(snapshot.payouts(), snapshot.upgrade().map(Snapshot.Upgrade::payouts));
        orders.restore(snapshot.orders(), snapshot.upgrade().map(Snapshot.Upgrade::topics));
        snapshot.v5().ifPresent(v5 -> {
            Optional.of(v5.height()).filter(at -> at > 0).ifPresent(at -> adopted.put(at, Edition.V5));
            v5.v6Height().ifPresent(at -> adopted.put(at, Edition.V6));
            orders.oldReferences().restore(v5.oldReferences());
        });
        snapshot.v6().flatMap(Snapshot.V6::v7Height).ifPresent(at -> adopted.put(at, Edition.V7));
        exchangeKeys = snapshot.v6().flatMap(Snapshot.V6::keys).orElseGet(() -> ExchangeKeys.of(cluster.roster()));
        succession.restore(snapshot.predecessor(), snapshot.successor());
        succession.restoreNames(snapshot.inheritedNames().stream());
        auctions.restore(snapshot);
    }

    private Optional<Long> adoptedAt(Edition edition) {
        return adopted.entrySet().stream()
                .filter(adoption -> adoption.getValue() == edition)
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private void apply(Command command) {
        switch (command) {
            case Order order -> {
                Ruling ruling = ruling(order);
                upgradedAt = upgradedAt == 0 ? height : upgradedAt;
                orders.noteTopic(order);
                decide(order, ruling);
            }
            case Command.OrderV1(Order order) -> decide(order, ruling(order));
            case Command.Close close -> get(close.auction()).setCut(close.shard(), close.cut(cluster));
            case Command.Publish publish ->
                publish.copies().forEach(copy -> get(copy.auction()).addBlind(copy));
            case Command.HoldShard(Digest id, int shard, var _) -> get(id).hold(shard);
            case Command.Settle(Settlement settlement) -> settle(get(settlement.auction()), settlement);
            case Command.AdoptRules adopt -> adopted.put(height, adopt.edition());
        }
    }

    private void decide(Order order, Ruling ruling) {
        ruling.effect().run();
        orders.remember(new OrderMemory.Decided(order.subject(), order.issuedNs(), height, ruling.outcome()));
    }

    /** An order is judged for the vote and again when it is applied, and a large one is worth judging once. */
    private Ruling ruling(Order order) {
        if (judged == null || !judged.order().equals(order)) {
            try {
                Ruling ruling = rules.rule(order);
                // Of two attempts that cross, the second is told that the thing is done.
                RefusedException.unless(
                        ruling.outcome().isRepeat()
                                || ruling.outcome() instanceof Outcome.Crossed
                                || order.instruction() instanceof Instruction.RevokeKey
                                || !orders.isOvertaken(order),
                        Refusal.TOO_OLD,
                        "");
                judged = new Judged(order, ruling);
            } catch (RefusedException refused) {
                judged = new Judged(order, Ruling.unchanged(refused.outcome()));
            }
        }
        return judged.ruling();
    }

    private void settle(Auction auction, Settlement settlement) {
        for (var lot : settlement.result().result().lots()) {
            lot.winner()
                    .ifPresent(winner -> accounts.put(
                            accounts.named(winner.account()).orElseThrow().charge(winner.amount())));
        }
        auction.settle(settlement);
        auction.charges()
                .forEach(shard -> shard.byAccount()
                        .forEach((account, due) ->
                                accounts.put(accounts.get(account).charge(due))));
        lastSettled = auction;
        end(auction, Optional.empty());
    }

    void end(Auction auction, Optional<String> cancelled) {
        Listing listing = auction.listing();
        auctions.record(new Ended(
                auction.id(),
                listing.name(),
                cancelled.flatMap(_ -> Ended.cutOf(auction)),
                listing.closeNs(),
                auction.capacity().field(),
                listing.lots().size(),
                auction.listedAt(),
                checkpointHeight,
                height,
                Ended.unlessEmpty(auction.withdrawnLots()),
                cancelled));
        payouts.payDue(auctions.firstUnsettled());
    }

    private boolean is(Digest id, Predicate<Auction> condition) {
        return auction(id).filter(condition).isPresent();
    }

    private Auction get(Digest id) {
        return auction(id).orElseThrow();
    }
}
