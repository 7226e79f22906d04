package gavel.sim.check;

import static gavel.sim.check.Invariant.ANSWERS_VERIFY;
import static gavel.sim.check.Invariant.AUCTIONS_KEEP_THEIR_PLACEMENT;
import static gavel.sim.check.Invariant.BARRED_KEYS_WIN_NOTHING;
import static gavel.sim.check.Invariant.CONFIRMED_VALUES_HOLD;
import static gavel.sim.check.Invariant.ONE_LOG;
import static gavel.sim.check.Invariant.RANKS_FOLLOW_TIME;
import static gavel.sim.check.Invariant.RECEIPTS_ARE_REVEALED;
import static gavel.sim.check.Invariant.RESULTS_MATCH_THE_MODEL;
import static gavel.sim.check.Invariant.RETIRED_FORMS_STAY_OUT;
import static gavel.sim.check.Invariant.REVEALED_WAS_CERTIFIED_IN_TIME;

import gavel.core.Validator;
import gavel.core.host.Peer;
import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.TallyMessage;
import gavel.core.tally.Awards;
import gavel.core.tally.Published;
import gavel.core.tally.Results;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.api.Exclusion;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.ProvedWins;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Settlement;
import gavel.protocol.tally.SlotFate;
import gavel.protocol.tally.Status;
import gavel.protocol.tally.Win;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Sale;
import gavel.sim.check.NaiveTally.Copy;
import gavel.sim.world.Agenda;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One auction's true story, from the receipts through the cut to the result that the model expects. */
public final class AuctionWatch {
    private static final Set<Status> STANDING =
            Set.of(Status.WON, Status.LOST, Status.OVER_DEPOSIT, Status.UNOPENABLE, Status.UNFUNDED, Status.APPLIED);

    private record Acknowledged(Bid bid, Rank rank, long atNs) {}

    private final Cluster cluster;
    private final Sale sale;
    private final boolean hasLiars;
    private final Agenda agenda;
    private final LaneWatch lanes;
    private final List<AckWatch> acks = new ArrayList<>();
    private final Map<Digest, Bid> byLeaf = new HashMap<>();
    private final Map<Digest, Bid> signedBySlot = new HashMap<>();
    private final Map<Digest, Long> slotSentAtNs = new HashMap<>();
    private final List<Acknowledged> receipts = new ArrayList<>();
    private final Map<Integer, List<Copy>> cuts = new TreeMap<>();
    private final Map<Integer, List<StampedBatch>> cutBatches = new TreeMap<>();
    private final List<Bid> heads = new ArrayList<>();
    private final Set<Result> resultsChecked = new HashSet<>();
    private final Map<TallyMessage.Item, List<Digest>> signedRoots = new HashMap<>();
    private final Map<Integer, Set<Digest>> lateInShard = new HashMap<>();

    /** By the statement that would exclude them. */
    private final Map<Digest, List<List<Digest>>> askedToExclude = new HashMap<>();

    private @Nullable NaiveTally model;
    private @Nullable Edition rules;
    private boolean cancelled;
    private @Nullable Settlement settlement;

    AuctionWatch(Cluster cluster, Sale sale, Set<Integer> liars, Agenda agenda) {
        this.cluster = cluster;
        this.sale = sale;
        this.hasLiars = !liars.isEmpty();
        this.agenda = agenda;
        this.lanes = new LaneWatch(
                cluster, sale, liars, header -> acks.get(header.shard()).onCertifiable(header));
        for (int shard = 0; shard < cluster.shards(); shard++) {
            acks.add(new AckWatch(cluster, sale, shard, liars, lanes, agenda));
        }
        sale.bids().forEach(bid -> byLeaf.put(bid.leaf(), bid));
        sale.bids().stream().filter(Bid::signed).forEach(bid -> signedBySlot.put(bid.slot(), bid));
    }

    public Sale sale() {
        return sale;
    }

    /** Whether its placement has the process's shard. */
    public boolean has(Peer process) {
        return process.shard() < cluster.shards();
    }

    int shardOf(String account) {
        return cluster.shardOf(account);
    }

    Optional<Digest> placement() {
        return cluster.placementId();
    }

    public boolean isListed() {
        return rules != null;
    }

    public boolean isCancelled() {
        return cancelled;
    }

    public boolean isSettled() {
        return settlement != null;
    }

    /** Whether its close entry is in the log. */
    public boolean isClosed() {
        return model != null;
    }

    /** How many different entries have had a receipt. */
    public int acknowledged() {
        return (int) receipts.stream().map(Acknowledged::bid).distinct().count();
    }

    /** Every entry under the cuts that are in the log. */
    public List<Bid> inCut() {
        return copies().stream().map(Copy::bid).toList();
    }

    /** The entries that need shares. Only once it is closed. */
    Stream<Bid> heads() {
        return heads.stream().filter(bid -> !model().hasBarredKey(bid));
    }

    /** Only once it is closed. */
    boolean isBarred(Bid bid) {
        return bid.signed() && model().hasBarredKey(bid);
    }

    /** It need not be one that the sale was made with. */
    public void sent(Bid bid) {
        byLeaf.putIfAbsent(bid.leaf(), bid);
        slotSentAtNs.putIfAbsent(bid.slot(), agenda.nowNs());
    }

    /** A client could now hold a verified receipt. */
    public void acknowledge(Bid bid, Rank rank) {
        Acknowledged receipt = new Acknowledged(bid, rank, agenda.nowNs());
        RETIRED_FORMS_STAY_OUT.require(!bid.isRetired(rules()), () -> bid + " has a retired form, and a receipt");
        receipts.add(receipt);
        requireInCut(receipt);
    }

    /** An honest validator has said that a well-signed entry is too late. */
    public void refuseAsLate(Bid bid) {
        lateInShard.computeIfAbsent(bid.shard(), _ -> new HashSet<>()).add(bid.slot());
        requireLateOutOfCut();
    }

    private void requireLateOutOfCut() {
        if (model != null) {
            for (int shard = 0; shard < cluster.shards(); shard++) {
                Set<Digest> late = lateInShard.getOrDefault(shard, Set.of());
                model.rows(shard)
                        .forEach(row -> RESULTS_MATCH_THE_MODEL.require(
                                row.status() == Status.BAD_SIGNATURE || !late.contains(row.slot()),
                                () -> row + " was refused as late"));
            }
        }
    }

    /** Holds all that an honest process would now tell a reader against the model. */
    void read(Machine machine, Results results) {
        results.published(sale.id()).ifPresent(published -> {
            requireModelled(published.result().result());
            results.pages(sale.id(), 0, 0, Integer.MAX_VALUE, Integer.MAX_VALUE)
                    .ifPresent(pages -> readRows(machine, published, pages));
        });
        results.awards().of(sale.id()).ifPresent(awards -> readAwards(machine, awards));
    }

    private void readAwards(Machine machine, Awards.Signed awards) {
        int shard = machine.peer().shard();
        Map<String, List<RevealedRow>> byAccount = model().rows(shard).stream()
                .filter(row -> !row.account().isEmpty())
                .collect(Collectors.groupingBy(RevealedRow::account));
        byAccount.forEach((account, rows) -> {
            ProvedWins proved = awards.of(account);
            List<Win> expected = IntStream.range(0, sale.listing().lots().size())
                    .mapToObj(lot -> win(lot, rows))
                    .flatMap(Optional::stream)
                    .toList();
            ANSWERS_VERIFY.require(
                    proved.verify(cluster, sale.id(), account), () -> machine + " cannot prove the wins of " + account);
            RESULTS_MATCH_THE_MODEL.require(
                    proved.wins().stream()
                            .map(AuctionWatch::unordered)
                            .toList()
                            .equals(expected.stream()
                                    .map(AuctionWatch::unordered)
                                    .toList()),
                    () -> machine + " awards " + account + " " + proved.wins() + ", and not " + expected);
        });
    }

    private static List<Object> unordered(Win win) {
        return List.of(win.lot(), win.price(), win.askedMw(), Set.copyOf(win.bids()));
    }

    private Optional<Win> win(int lot, List<RevealedRow> ofAccount) {
        String name = sale.listing().lots().get(lot).name();
        List<RevealedRow> valid = ofAccount.stream()
                .filter(row -> row.lot().equals(name) && (row.status() == Status.WON || row.status() == Status.LOST))
                .toList();
        RevealedRow.Megawatts none = new RevealedRow.Megawatts(0, 0);
        List<Win.Bid> won = valid.stream()
                .filter(row -> row.status() == Status.WON)
                .map(row -> new Win.Bid(
                        row.slot(),
                        row.amount().orElseThrow(),
                        row.megawatts().orElse(none).quantity(),
                        row.megawatts().orElse(none).filled()))
                .toList();
        long askedMw = valid.stream()
                .mapToLong(row -> row.megawatts().orElse(none).quantity())
                .sum();
        return won.isEmpty()
                ? Optional.empty()
                : Optional.of(new Win(lot, model().lots().get(lot).price().orElseThrow(), askedMw, won));
    }

    /** Asks an honest process, which has the rows, what became of each slot of its shard. */
    void readFates(Machine machine, Results results) {
        Map<Digest, RevealedRow> expected = new HashMap<>();
        model().rows(machine.peer().shard()).forEach(row -> expected.put(row.slot(), row));
        Published published = results.published(sale.id()).orElseThrow();
        ANSWERS_VERIFY.require(published.result().verify(cluster), () -> machine + " serves an uncertified result");
        for (Bid bid : sale.bids()) {
            if (bid.shard() == machine.peer().shard()) {
                SlotFate fate = results.fate(sale.id(), bid.slot());
                RevealedRow row = expected.get(model().sets().rowOf(bid.slot()));
                RESULTS_MATCH_THE_MODEL.require(
                        fate instanceof SlotFate.Included(var proof)
                                ? row != null
                                        && proof.under(published.summary(), bid.slot())
                                                .equals(Optional.of(row))
                                : row == null && fate instanceof SlotFate.Excluded,
                        () -> machine + " says " + fate + " of " + bid + ", whose row is " + row);
                if (sale.listing().isConfidential() && fate instanceof SlotFate.Included(var proof)) {
                    ANSWERS_VERIFY.require(
                            proof.page().salt().flatMap(ProvedPage.Salt::leaves).isPresent()
                                    && proof.page().page().rows().size() == 1,
                            () -> machine + " proves " + bid + " with more than its own row");
                }
            }
        }
    }

    void readEvidence(Machine machine, Validator validator) {
        int shard = machine.peer().shard();
        EvidenceWatch evidence = new EvidenceWatch(
                cluster, sale, model(), Objects.requireNonNull(cuts.get(shard)), machine, validator.shares());
        // A process gives no share while its own clock is before the close.
        if (validator.self().host().wallNs() >= sale.listing().closeNs()) {
            evidence.requireShares();
        }
        evidence.requireAudit(Objects.requireNonNull(cutBatches.get(shard)));
    }

    void sent(Machine from, BiddingMessage message, boolean honest) {
        if (!has(from.peer())) {
            // A liar can name any auction, and an honest peer may tell it that it has nothing.
            AUCTIONS_KEEP_THEIR_PLACEMENT.require(
                    !honest || !(message instanceof LaneMessage.Tick),
                    () -> from + " ticks in " + sale + ", which lacks its shard");
            return;
        }
        lanes.sent(from, message);
        acks.get(from.peer().shard()).sent(from, message, honest);
        if (message instanceof CloseMessage.AskExcluded ask) {
            Digest root = Exclusion.tree(ask.requests()).root();
            askedToExclude.put(Exclusion.statement(sale.id(), from.peer().shard(), root), ask.requests());
        } else if (honest && message instanceof CloseMessage.Excluded word) {
            Objects.requireNonNull(askedToExclude.get(word.statement()))
                    .forEach(lateInShard.computeIfAbsent(from.peer().shard(), _ -> new HashSet<>())::addAll);
            requireLateOutOfCut();
        }
    }

    /** The entries that had a receipt at such a time. */
    Stream<Bid> confirmed(LongPredicate atNs) {
        return receipts.stream().filter(receipt -> atNs.test(receipt.atNs())).map(Acknowledged::bid);
    }

    /** Whatever an honest process seconds, another has worked out. */
    void signed(Machine honest, TallyMessage.Signed vote) {
        List<Digest> first = signedRoots.computeIfAbsent(
                new TallyMessage.Item(vote.kind(), honest.peer().shard()), _ -> vote.roots());
        RESULTS_MATCH_THE_MODEL.require(
                first.equals(vote.roots()) && !first.contains(Digest.ZERO),
                () -> honest + " signs the roots " + vote.roots());
    }

    void requireReadable(int shard, List<Machine> honest) {
        ReadWatch.require(
                cluster,
                sale.id(),
                honest,
                receipts.stream()
                        .map(Acknowledged::bid)
                        .filter(bid -> bid.shard() == shard)
                        .distinct()
                        .toList());
    }

    void requireStored(int shard, List<Machine> sound) {
        if (!cancelled && !cuts.containsKey(shard)) {
            lanes.requireStored(shard, sound);
        }
    }

    void heard(Machine to, BiddingMessage message) {
        if (has(to.peer())) {
            lanes.heard(to, message);
            acks.get(to.peer().shard()).heard(to, message);
        }
    }

    /** Whether any shard's cut is in the log. */
    public boolean hasACut() {
        return !cuts.isEmpty();
    }

    boolean isCut() {
        return cuts.size() == cluster.shards();
    }

    void cut(int shard, Cut cut) {
        if (cuts.containsKey(shard)) {
            return;
        }
        NaiveLinks links = new NaiveLinks();
        List<StampedBatch> batches = lanes.under(cut);
        cutBatches.put(shard, batches);
        for (StampedBatch batch : batches) {
            for (int i = 0; i < batch.entries().count(); i++) {
                Bid bid = byLeaf.get(batch.entries().leaf(i));
                REVEALED_WAS_CERTIFIED_IN_TIME.require(bid != null, () -> sale + " has an entry that nobody sent");
                RETIRED_FORMS_STAY_OUT.require(
                        !Objects.requireNonNull(bid).isRetired(rules()),
                        () -> bid + " has a retired form, and is in the cut");
                links.add(batch.header().first() + i, new Copy(bid, batch.rank(i)));
            }
        }
        links.requireTrueLinksCount();
        links.heads().forEach(heads::add);
        List<Copy> copies = links.copies();
        copies.sort(Comparator.comparing(Copy::rank));
        cuts.put(shard, copies);
        acks.get(shard).logged(cut);
        receipts.stream().filter(receipt -> receipt.bid().shard() == shard).forEach(this::requireInCut);
        if (!hasLiars) {
            requireRanksFollowTime(shard, copies);
        }
    }

    void list(Edition under) {
        rules = under;
    }

    private Edition rules() {
        ONE_LOG.require(rules != null, () -> sale + " took an entry before it was listed");
        return Objects.requireNonNull(rules);
    }

    void close(Books.Admitted admitted) {
        model = new NaiveTally(cluster, sale, rules(), admitted, copies());
        requireLateOutOfCut();
    }

    void cancel() {
        ONE_LOG.require(!isClosed(), () -> sale + " was cancelled after its close entry");
        cancelled = true;
    }

    /** Returns the cents that each account must pay. */
    Map<String, Long> settle(Settlement logged) {
        requireModelled(logged.result().result());
        settlement = logged;
        return model().chargedCents();
    }

    /** As the log has it. */
    public Optional<Settlement> settlement() {
        return Optional.ofNullable(settlement);
    }

    /** What its close entry leads to for each account's divisible lots. */
    public Map<String, Long> megawattsCents() {
        return model().megawattsCents();
    }

    private List<Copy> copies() {
        return cuts.values().stream().flatMap(List::stream).toList();
    }

    private NaiveTally model() {
        RESULTS_MATCH_THE_MODEL.require(isClosed(), () -> sale + " has a result and no close entry");
        return Objects.requireNonNull(model);
    }

    private void requireInCut(Acknowledged receipt) {
        List<Copy> cut = cuts.get(receipt.bid().shard());
        RECEIPTS_ARE_REVEALED.require(
                cut == null
                        || cut.stream()
                                .anyMatch(copy ->
                                        copy.bid().entry().equals(receipt.bid().entry())
                                                && copy.rank().compareTo(receipt.rank()) <= 0),
                () -> "%s had a receipt for batch %d of lane %s in shard %d, and the cut of %s has no copy that early"
                        .formatted(
                                receipt.bid(),
                                receipt.rank().batch(),
                                receipt.rank().lane(),
                                receipt.rank().shard(),
                                sale));
    }

    private void requireRanksFollowTime(int shard, List<Copy> copies) {
        for (Copy later : copies) {
            long sentAtNs = slotSentAtNs.getOrDefault(later.bid().slot(), 0L);
            for (Acknowledged earlier : receipts) {
                RANKS_FOLLOW_TIME.require(
                        earlier.bid().shard() != shard
                                || earlier.atNs() >= sentAtNs
                                || earlier.rank().compareTo(later.rank()) < 0,
                        () -> later.bid() + " ranks " + later.rank() + ", but was sent after " + earlier.bid()
                                + " had its receipt for " + earlier.rank());
            }
        }
    }

    private void requireModelled(Result result) {
        if (resultsChecked.add(result)) {
            RESULTS_MATCH_THE_MODEL.require(resultsChecked.size() == 1, () -> sale + " has two results");
            result.lots().forEach(lot -> lot.winner().ifPresent(won -> requireMayStand(won.slot())));
            requireSame("the result of " + sale, model().lots(), result.lots());
        }
    }

    private void readRows(Machine machine, Published published, List<ProvedPage> pages) {
        List<RevealedRow> rows = new ArrayList<>();
        for (ProvedPage page : pages) {
            ANSWERS_VERIFY.require(page.isUnder(published.summary()), () -> machine + " serves a page with no proof");
            if (page.page().bulletin().isEmpty()) {
                rows.addAll(page.rows(
                        published.result().result().lots().get(page.page().lot())));
            }
        }
        if (sale.listing().isConfidential() && machine.peer().shard() == 0) {
            IntStream.range(0, published.lots()).forEach(lot -> readBulletin(published.lot(lot), pages));
        }
        for (RevealedRow row : rows) {
            if (STANDING.contains(row.status())) {
                requireMayStand(row.slot());
            }
            signed(row.slot())
                    .ifPresent(bid -> BARRED_KEYS_WIN_NOTHING.require(
                            row.amount().isEmpty() || !model().isBarred(bid), () -> machine + " publishes " + row));
        }
        requireSame(machine + "'s rows of " + sale, model().rows(machine.peer().shard()), rows);
    }

    private void readBulletin(ProvedLot lot, List<ProvedPage> pages) {
        SortedMap<Money, Long> curve = new TreeMap<>(Comparator.reverseOrder());
        Set<String> winners = new TreeSet<>();
        for (int shard = 0; shard < cluster.shards(); shard++) {
            for (RevealedRow row : model().rows(shard)) {
                boolean won = row.status() == Status.WON;
                if (row.lot().equals(lot.result().lot()) && (won || row.status() == Status.LOST)) {
                    long mw =
                            row.megawatts().map(RevealedRow.Megawatts::quantity).orElse(1);
                    curve.merge(row.amount().orElseThrow(), mw, Long::sum);
                    winners.addAll(won ? List.of(row.account()) : List.of());
                }
            }
        }
        Bulletin served = Bulletin.read(
                lot.result(),
                pages.stream()
                        .filter(page -> page.page().lot() == Bulletin.pagesLot(lot))
                        .toList());
        requireSame("the winners of " + lot.result().lot(), List.copyOf(winners), served.winners());
        requireSame(
                "the curve of " + lot.result().lot(),
                curve.entrySet().stream()
                        .map(step -> new Bulletin.Step(step.getKey(), step.getValue()))
                        .toList(),
                served.curve());
    }

    /** These follow from the model too. They say what a trader relies on, so they hold the model to it as well. */
    private void requireMayStand(Digest slot) {
        signed(slot).ifPresent(bid -> {
            BARRED_KEYS_WIN_NOTHING.require(!model().isBarred(bid), () -> bid + " stands, and its key is barred");
            for (Acknowledged confirmed : receipts) {
                CONFIRMED_VALUES_HOLD.require(
                        !model().history().supersedes(confirmed.bid(), bid),
                        () -> bid + " stands, though the later " + confirmed.bid() + " had a receipt");
            }
        });
    }

    private Optional<Bid> signed(Digest slot) {
        return Optional.ofNullable(signedBySlot.get(slot));
    }

    private static <T> void requireSame(String what, List<T> expected, List<T> actual) {
        RESULTS_MATCH_THE_MODEL.require(
                expected.equals(actual),
                () -> "%s: the model alone has %s, and the validator alone has %s"
                        .formatted(what, without(expected, actual), without(actual, expected)));
    }

    private static <T> List<T> without(List<T> all, List<T> others) {
        return all.stream().filter(one -> !others.contains(one)).limit(2).toList();
    }
}
