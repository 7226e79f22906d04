package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster;
import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.client.clock.Times;
import gavel.client.trader.Outcome.Verdict;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.LotHistory.Said;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.ledger.Stage;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One account's auction with no cluster and no disk: real entries, planned and judged by the real code, and a list in place
 * of the validators. The lots are north, south, east and hour, with a deposit of 500. North has a range of 10 to 400, and hour is sold
 * by the megawatt.
 */
final class PaperAuction {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Cluster CLUSTER = cluster();

    /** What becomes of a command's entries. */
    enum Way {
        CONFIRMED,
        /** A validator has them, and no read shows them until they {@link #arrive}. */
        HELD,
        /** A direct request goes before its read, and all else goes well. */
        UNREAD,
        /** They are taken, and no read follows. */
        UNCHECKED,
        /** An outage begins once they are sealed. */
        UNSENT
    }

    record Sent(Digest auction, Entries entry) {}

    SigningKey key = SigningKey.generate(RANDOM);
    Money funds = money(10_000);
    MarketRules market = MarketRules.DEFAULT;
    final Set<Sent> held = new LinkedHashSet<>();

    private final List<Listing> listings = new ArrayList<>();
    private final Map<Sent, Fact.Receipts> cut = new LinkedHashMap<>();
    private final Set<Sent> late = new LinkedHashSet<>();
    private final Map<Digest, List<VerifyingKey>> voided = new HashMap<>();
    private long timeNs = Times.toNs(Instant.parse("2027-03-01T09:00:00Z"));

    private int machines;

    /** The cents of entries that the key may be unable to read. */
    private final Map<Entries, Long> plain = new HashMap<>();

    /** Of the listings from now on. */
    Edition rules;

    private final Map<Listing, Edition> rulesOf = new HashMap<>();

    PaperAuction() {
        this(Edition.NEWEST);
    }

    PaperAuction(Edition rules) {
        this.rules = rules;
        postpone();
    }

    static Money money(long euros) {
        return new Money(euros * 100);
    }

    void postpone() {
        postpone(500, "north", "south", "east", "hour");
    }

    void postpone(long deposit, String... lots) {
        Optional<Money> standard = Optional.of(money(deposit)).filter(_ -> market.collateral() == Collateral.DEPOSIT);
        listings.add(new Listing(
                "day",
                timeNs + listings.size(),
                market,
                Stream.of(lots).map(lot -> lot(lot, standard)).toList()));
        rulesOf.put(listings.getLast(), rules);
    }

    private static Listing.Lot lot(String name, Optional<Money> deposit) {
        Listing.Lot lot = name.equals("north")
                ? new Listing.Lot(name, deposit, money(10), money(400))
                : new Listing.Lot(name, deposit, Money.ZERO, Money.MAX);
        return name.equals("hour")
                ? lot.with(new Product(Optional.of(100), 60, Optional.empty(), Optional.empty(), Optional.empty()))
                : lot;
    }

    /** A planned change, which only later listings take. */
    void changeKey() {
        key = SigningKey.generate(RANDOM);
    }

    void revokeKey() {
        voided.computeIfAbsent(id(), _ -> new ArrayList<>()).add(key.verifyingKey());
        changeKey();
    }

    /** The cut leaves out what is held. Validators keep it all the same, and only its sender hears that it was too late. */
    void refuseAsLate(Machine sender) {
        late.addAll(held);
        held.clear();
        for (Sent sent : late) {
            if (sent.entry().isCommit(0)) {
                sender.facts(id()).add(new Fact.Found(sent.entry(), "", Optional.empty(), false));
            }
            sender.facts(id()).add(new Fact.TurnedAway(sent.entry().slot(id(), 0, 0), Reason.CLOSED));
        }
    }

    void arrive() {
        held.forEach(this::take);
        held.clear();
    }

    /** What the rules of the tally make of the present listing's cut, as "north 50". It does not use the view. */
    List<String> standing() {
        List<Entries> entries = cut.keySet().stream()
                .filter(sent ->
                        sent.auction().equals(id()) && sent.entry().key(0).equals(key.verifyingKey()))
                .map(Sent::entry)
                .toList();
        Map<Long, Entries> commits = entries.stream()
                .filter(entry -> entry.isCommit(0))
                .collect(Collectors.toMap(commit -> commit.tag(0), commit -> commit, (first, _) -> first));
        List<Said<Entries>> upwards = entries.stream()
                .filter(entry -> !entry.isMember(0) || commits.containsKey(entry.tag(0)))
                .sorted(Comparator.comparing(entry -> entry.precedence(0, entry.slot(id(), 0, 0))))
                .map(entry -> new Said<>(
                        entry,
                        entry.line(0, entry.slot(id(), 0, 0)),
                        entry.precedence(0, Digest.ZERO).date(),
                        entry.isWithdrawal(0),
                        entry.mark(0),
                        entry.scope(0),
                        entry.isMember(0)
                                && commits.getOrDefault(entry.tag(0), entry)
                                        .scope(0)
                                        .equals(Scope.SWEEP)))
                .toList();
        return IntStream.range(0, listings.getLast().lots().size())
                .boxed()
                .flatMap(lot -> standing(lot, upwards))
                .map(bid -> listings.getLast().lots().get(bid.lot(0)).name() + " "
                        + plain.getOrDefault(bid, new Sealer(CLUSTER, id()).readBack(key, bid)[0]) / 100)
                .sorted()
                .toList();
    }

    private Stream<Entries> standing(int lot, List<Said<Entries>> upwards) {
        NavigableMap<Precedence, Said<Entries>> sweeps = new TreeMap<>();
        upwards.stream()
                .filter(said -> said.scope().equals(Scope.SWEEP)
                        && (said.entry().isCommit(0) || said.entry().lot(0) == lot))
                .forEach(sweep -> sweeps.put(sweep.date(), sweep));
        List<Said<Entries>> onLot = upwards.stream()
                .filter(said -> !said.entry().isCommit(0) && said.entry().lot(0) == lot)
                .toList();
        return LotHistory.judge(onLot, LotHistory.Sweeps.of(sweeps), LotHistory.hasMarks(rules), (_, _) -> true)
                .stream()
                .filter(fate -> fate.stands() && !fate.entry().isWithdrawal(0))
                .map(LotHistory.Fate::entry);
    }

    Machine machine() {
        return new Machine();
    }

    private Digest id() {
        return listings.getLast().id(CLUSTER);
    }

    private void take(Sent sent) {
        timeNs += 1_000_000;
        MerkleTree tree = sent.entry().tree();
        ReceiptHeader header = new ReceiptHeader(
                sent.auction(),
                0,
                new LaneId(1, 1),
                2,
                1,
                0,
                tree.root(),
                new ReceiptHeader.Link(Digest.ZERO, tree.root(), timeNs));
        Fact.Leaf leaf = new Fact.Leaf(sent.entry().slot(sent.auction(), 0, 0), tree.path(0));
        cut.putIfAbsent(
                sent, new Fact.Receipts(new CertifiedHeader(header, new Certificate(List.of())), List.of(leaf)));
    }

    private static Cluster cluster() {
        try (ScriptedCluster scripted = new ScriptedCluster()) {
            return scripted.cluster;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    void pass(Duration time) {
        timeNs += time.toNanos();
    }

    /** A folder, which starts with the account's present key and nothing else. */
    final class Machine {
        final List<SigningKey> keys = new ArrayList<>(List.of(key));
        boolean writeOnly;

        /** Of the last request. */
        List<String> alerts = List.of();

        List<String> notes = List.of();

        /** How far this machine's clock is ahead. */
        long aheadNs;

        /** How long each request is held up before it is planned. */
        Duration age = Duration.ZERO;

        /** The same for a sleep, which no stopwatch counts. */
        Duration slept = Duration.ZERO;

        /** How old the validators' time is when it arrives. */
        Duration answersTake = Duration.ZERO;

        /** How long each request has lain in a desk's socket. */
        Duration heldUp = Duration.ZERO;

        /** What both of its clocks have gained, as by a slew. A paused virtual machine's lose. */
        Duration gained = Duration.ZERO;

        private final Map<Digest, List<Fact>> facts = new LinkedHashMap<>();
        private List<Listing> known = List.of();
        private final List<TimeBounds> readTimes = new ArrayList<>();
        private final long startedNs = Duration.ofDays(++machines).toNanos();

        Machine backup() {
            Machine copy = new Machine();
            copy.keys.clear();
            copy.keys.addAll(keys);
            facts.forEach((auction, some) -> copy.facts.put(auction, new ArrayList<>(some)));
            copy.known = known;
            readTimes.forEach(
                    it -> copy.readTimes.add(new TimeBounds(copy.moment(it.leastNs()), it.leastNs(), it.mostNs())));
            return copy;
        }

        List<Outcome.Row> send(Request request, Slip.Kind... allowed) {
            return send(Way.CONFIRMED, request, allowed);
        }

        List<Outcome.Row> send(Way way, Request request, Slip.Kind... allowed) {
            Setting setting = setting(way);
            Consent consent = Consent.of(allowed);
            assertThat(way != Way.UNREAD || Planner.isDirect(request, setting.terms(), consent))
                    .isTrue();
            return carryOut(way, setting, request, Planner.plan(setting, request, consent));
        }

        Planner.Planned plan(Request request, Consent consent) {
            return Planner.plan(setting(Way.CONFIRMED), request, consent);
        }

        void resend() {
            View view = setting(Way.CONFIRMED).view();
            view.present().unproven().stream()
                    .filter(word -> view.line(word.id).awaits(word))
                    .forEach(word -> take(new Sent(id(), word.entry)));
        }

        /** Stores and sends an entry that was sealed by other means, as by an earlier release. */
        void send(Way way, String lot, Optional<Ask> ask, BiFunction<Sealer, Sealer.Bidder, Entries> seal) {
            var _ = setting(way);
            Entries entry = seal.apply(new Sealer(CLUSTER, id()), new Sealer.Bidder(key, 0));
            ask.ifPresent(it -> plain.put(entry, it.price().cents()));
            facts(id()).add(new Fact.Sealed(entry, lot, ask, "", Origin.ELSEWHERE));
            Stream.of(new Sent(id(), entry)).forEach(way == Way.HELD ? held::add : PaperAuction.this::take);
        }

        List<String> mistakes(Request request, Slip.Kind... allowed) {
            return plan(request, Consent.of(allowed)).mistakes();
        }

        List<OwnBid> bids() {
            return setting(Way.CONFIRMED).view().bids();
        }

        /** As "north 50 acknowledged". */
        List<String> list() {
            return bids().stream()
                    .map(bid -> "%s %s %s"
                            .formatted(
                                    bid.lot(),
                                    bid.amount()
                                            .map(it -> "" + it.cents() / 100)
                                            .orElse("?"),
                                    bid.describe()))
                    .toList();
        }

        Setting setting(Way way) {
            timeNs += 1_000_000_000;
            boolean reads = way != Way.UNREAD;
            if (reads) {
                read();
            }
            View view = view();
            Digest id = view.auction().id();
            Moment given = moment(timeNs - age.toNanos());
            Arrival arrival = new Arrival(
                    Optional.empty(),
                    Revision.at(timeNs - age.toNanos()).value(),
                    new Moment(given.wallNs() - slept.toNanos(), given.stopwatchNs()),
                    heldUp,
                    null);
            return new Setting(
                    view,
                    view.present().terms().orElseThrow(),
                    new KeySecrets(key, id),
                    Optional.empty(),
                    new Funds(funds, view.present().holdings().cents(), false, List.of(view.present())),
                    new Timing(arrival, moment(timeNs), List.of(clocks(timeNs)), readTimes::stream, reads),
                    Optional.empty(),
                    Optional.empty());
        }

        List<Outcome.Row> carryOut(Way way, Setting setting, Request request, Planner.Planned planned) {
            if (!planned.isClean()) {
                throw new NothingSent(planned.mistakes(), planned.unallowed());
            }
            Sealing sealing =
                    new Sealing(CLUSTER, setting.view().present().auction(), 0, keys.reversed(), Prepared::signed);
            Optional<Sealing.Book> book = Optional.of(planned.drafts())
                    .filter(_ -> planned.together())
                    .map(drafts -> sealing.sealBook(
                            drafts, key, setting.terms(), writeOnly, request instanceof Request.Book, Sealer.NO_NOTE));
            List<Fact.Sealed> sealed = book.map(Sealing.Book::members)
                    .orElseGet(() -> sealing.seal(planned.drafts(), key, setting.terms(), writeOnly));
            Words present = setting.view().present();
            facts(present.auction()).addAll(sealed);
            List<Word> words = sealed.stream().map(present::add).toList();
            if (way != Way.UNSENT) {
                Stream.concat(
                                Stream.concat(
                                                words.stream(),
                                                planned.resends().stream().map(Word::witness))
                                        .map(word -> word.entry),
                                book.map(Sealing.Book::commit).stream())
                        .map(entry -> new Sent(present.auction(), entry))
                        .forEach(way == Way.HELD ? held::add : PaperAuction.this::take);
            }
            boolean reads = way != Way.UNSENT && way != Way.UNCHECKED;
            if (reads) {
                read();
            }
            facts(present.auction()).forEach(present::apply);
            View after = new View(
                    setting.view().auction(), setting.view().listings(), Optional.of(key.verifyingKey()), keys);
            Optional<String> doubt =
                    Optional.of("no answer").filter(_ -> !reads || (book.isPresent() && way == Way.HELD));
            Verdicts verdicts = new Verdicts(
                    request, planned, book.isPresent() ? List.of() : words, after, doubt, Optional.empty());
            alerts = verdicts.alerts();
            notes = verdicts.notes().toList();
            return verdicts.rows();
        }

        private void read() {
            known = List.copyOf(listings);
            readTimes.add(clocks(timeNs));
            for (Listing listing : known) {
                Digest id = listing.id(CLUSTER);
                Set<Fact> all = new LinkedHashSet<>(facts(id));
                all.add(new Fact.Listed(listing));
                all.add(new Fact.Read(
                        1,
                        Moment.UNKNOWN,
                        voided.getOrDefault(id, List.of()).stream().toList(),
                        true,
                        Optional.empty(),
                        0));
                cut.forEach((sent, receipt) -> {
                    if (sent.auction().equals(id)) {
                        all.addAll(new Sealing(CLUSTER, id, 0, keys.reversed(), Prepared::signed)
                                .readBack(sent.entry(), listing));
                        all.add(receipt);
                    }
                });
                late.stream()
                        .filter(sent -> sent.auction().equals(id))
                        .forEach(sent -> all.addAll(new Sealing(CLUSTER, id, 0, keys.reversed(), Prepared::signed)
                                .readBack(sent.entry(), listing)));
                facts.put(id, new ArrayList<>(all));
            }
        }

        private Moment moment(long trueNs) {
            return new Moment(trueNs + gained.toNanos() + aheadNs, trueNs + gained.toNanos() - startedNs);
        }

        private TimeBounds clocks(long trueNs) {
            return new TimeBounds(moment(trueNs), trueNs - answersTake.toNanos(), trueNs);
        }

        private View view() {
            List<Words> all = known.stream()
                    .map(listing -> {
                        Words words = new Words(listing.id(CLUSTER), () -> 0);
                        facts(words.auction()).forEach(words::apply);
                        if (!listing.equals(known.getLast())) {
                            words.apply(new Fact.Complete(words.count()));
                        }
                        return words.after(info(listing));
                    })
                    .toList();
            return new View(info(known.getLast()), all, Optional.of(key.verifyingKey()), keys);
        }

        private AuctionInfo info(Listing listing) {
            Digest id = listing.id(CLUSTER);
            Optional<List<Integer>> hadItsCut = Optional.of(List.of(0))
                    .filter(_ -> late.stream().anyMatch(sent -> sent.auction().equals(id)));
            return new AuctionInfo(
                    id,
                    Optional.empty(),
                    "day",
                    hadItsCut,
                    Long.MAX_VALUE,
                    rulesOf.get(listing).field(),
                    3,
                    Optional.empty(),
                    Stage.OPEN,
                    Optional.empty(),
                    Optional.empty());
        }

        private List<Fact> facts(Digest auction) {
            return facts.computeIfAbsent(auction, _ -> new ArrayList<>());
        }
    }

    static Wish wish(String lot, long euros, String reference) {
        return Wish.of(lot, money(euros), Optional.empty(), reference);
    }

    /** One MW of the hour. */
    static Wish step(long euros, String reference) {
        return wish("hour", euros, reference).withQuantity(1);
    }

    static Request book(Wish... wishes) {
        return new Request.Book(List.of(wishes));
    }

    static Request withdraw(BidName... names) {
        return new Request.Withdraw(List.of(names));
    }

    static Request place(String lot, long... euros) {
        return new Request.Place(
                LongStream.of(euros).mapToObj(it -> wish(lot, it, "")).toList());
    }

    static Request place(Wish... wishes) {
        return new Request.Place(List.of(wishes));
    }

    static Request replace(String which, long euros) {
        return new Request.Replace(List.of(new Repricing(BidName.of(which), money(euros), Optional.empty())));
    }

    static Request withdraw(String which) {
        return new Request.Withdraw(List.of(BidName.of(which)));
    }

    static Request again(BidName... without) {
        return new Request.Again(List.of(without));
    }

    static List<Verdict> verdicts(List<Outcome.Row> rows) {
        return rows.stream().map(Outcome.Row::verdict).toList();
    }
}
