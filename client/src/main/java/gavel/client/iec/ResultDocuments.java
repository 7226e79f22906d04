package gavel.client.iec;

import gavel.client.clock.Times;
import gavel.client.read.LotRows;
import gavel.client.trader.Award;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Product;
import gavel.protocol.tally.LotResult;
import gavel.sheet.Mistakes;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The documents that give a settled auction's result, in parts that are made as they are read. They are dated at the close and show
 * what was won, before any curtailment, so an auction always gives the same bytes.
 */
public final class ResultDocuments {
    private static final Domain ID = new Domain("result-document");

    /** With the 35 characters that the strictest schema allows. */
    private static final int ID_DIGITS = 32;

    private static final int MAX_PUBLISHED_ID = 35;
    private static final String ALLOCATED_WITH_PRICE = "B05";

    /** What an account has won of the lot with this name. */
    public record Share(String account, String lot, int mw, Money price) {}

    private record Point(Flow flow, int mw, Optional<Money> price, Optional<Award.Part> bid) {}

    /** @param rank tells a lot's bids with no reference apart */
    private record Series(String owner, int rank, Track track) {
        String border() {
            return track.border();
        }
    }

    /** Lots of one border and contract type, of which no two overlap. A series has one value at a time. */
    private record Track(String border, String contractType, int number) {}

    private static final Comparator<Series> ORDER = Comparator.comparing(Series::owner)
            .thenComparing(Series::border)
            .thenComparing(series -> series.track().contractType())
            .thenComparingInt(series -> series.track().number())
            .thenComparingInt(Series::rank);

    private final Digest auction;
    private final Listing listing;
    private final String exchange;
    private final Map<String, Flow> flows = new HashMap<>();
    private final Map<String, Track> tracks = new HashMap<>();
    private final Interval period;

    /** Throws unless a document can describe every lot. */
    public ResultDocuments(Digest auction, Listing listing, String exchange) {
        this.auction = auction;
        this.listing = listing;
        this.exchange = Parties.eic(exchange);
        for (Listing.Lot lot : listing.lots()) {
            flows.put(
                    lot.name(),
                    Flow.of(lot)
                            .orElseThrow(() -> new IllegalArgumentException(
                                    "no document can describe the lot %s: it needs a quantity, a delivery_start, and a border of two EICs with > between them"
                                            .formatted(lot.name()))));
        }
        if (listing.name().length() > Markup.MAX_ID) {
            throw new IllegalArgumentException(
                    "no document can name an auction in over " + Markup.MAX_ID + " characters");
        }
        period = Flow.span(listing);
        listing.lots().stream()
                .collect(Collectors.groupingBy(lot -> new Track(
                        flow(lot.name()).border(),
                        lot.product().flatMap(Product::contract).orElseGet(this::usualContractType),
                        0)))
                .forEach(this::lay);
    }

    /** Gives each lot the first track that is free at its start. */
    private void lay(Track first, List<Listing.Lot> lots) {
        Queue<Map.Entry<Instant, Integer>> taken = new PriorityQueue<>(Map.Entry.comparingByKey());
        Queue<Integer> free = new PriorityQueue<>();
        lots.stream()
                .map(Listing.Lot::name)
                .sorted(Comparator.comparing(lot -> flow(lot).time().start()))
                .forEachOrdered(lot -> {
                    Interval time = flow(lot).time();
                    while (!taken.isEmpty() && !taken.element().getKey().isAfter(time.start())) {
                        free.add(taken.remove().getValue());
                    }
                    int number = free.isEmpty() ? taken.size() : free.remove();
                    taken.add(Map.entry(time.end(), number));
                    tracks.put(lot, new Track(first.border(), first.contractType(), number));
                });
    }

    /** Whether documents can describe this auction. */
    public static boolean describe(Listing listing) {
        return listing.name().length() <= Markup.MAX_ID
                && listing.lots().stream().allMatch(lot -> Flow.of(lot).isPresent());
    }

    /** A trader's own, with a time series for each reference and border on which it won. */
    public Stream<byte[]> allocation(String account, String trader, List<Award> awards) {
        Map<Series, List<Point>> all = new TreeMap<>(ORDER);
        for (Award award : awards) {
            Flow flow = flow(award.lot().name());
            Map<String, Integer> ranks = new HashMap<>();
            for (Award.Part bid : award.bids()) {
                Series series = new Series(
                        bid.reference(),
                        ranks.merge(bid.reference(), 1, Integer::sum),
                        track(award.lot().name()));
                all.computeIfAbsent(series, _ -> new ArrayList<>())
                        .add(new Point(flow, bid.filled().orElseThrow(), Optional.of(award.price()), Optional.of(bid)));
            }
        }
        Markup xml = heading("AllocationResult", "allocationresultdocument:7:2", "A25", trader, Parties.CAPACITY_TRADER)
                .party("subjectParty", trader, Parties.CAPACITY_TRADER);
        return document(xml, all, (series, points) -> {
            xml.add(
                    "bid_Original_MarketDocument.bid_TimeSeries.mRID",
                    Optional.of(series.owner())
                            .filter(it -> !it.isEmpty() && it.equals(Markup.fitted(it, Markup.MAX_ID))));
            areas(xml.add("auction.mRID", listing.name()), points)
                    .add("marketAgreement.mRID", contract(account, series.border()))
                    .add("marketAgreement.type", series.track().contractType());
            curve(xml, "Measurement", "amount_Price.amount", points);
        });
    }

    /**
     * The exchange's, with a time series for each winner and border.
     *
     * @param codes the EICs by account. An account that is named by its EIC needs none
     */
    public Stream<byte[]> totalAllocation(String receiver, Map<String, String> codes, Stream<Share> shares) {
        Map<Series, List<Point>> all = new TreeMap<>(ORDER);
        shares.forEachOrdered(share -> all.computeIfAbsent(
                        new Series(share.account(), 0, track(share.lot())), _ -> new ArrayList<>())
                .add(new Point(flow(share.lot()), share.mw(), Optional.of(share.price()), Optional.empty())));
        Mistakes.throwIfAny(
                "the total allocation result names each winner by its EIC, and the register of parties has none for",
                all.keySet().stream()
                        .map(Series::owner)
                        .filter(account -> !Parties.isEic(codes.getOrDefault(account, account)))
                        .distinct()
                        .toList());
        Markup xml = heading(
                "TotalAllocationResult", "totalallocationresultdocument:7:1", "A23", Parties.eic(receiver), "A04");
        return document(xml, all, (series, points) -> {
            // The schema asks for the bid document's name, which never leaves the trader's machine.
            xml.add("bidDocument_MarketDocument.mRID", "NA")
                    .add("bidDocument_MarketDocument.revisionNumber", 1)
                    .eic(
                            "bidDocument_MarketDocument.biddingParty_MarketParticipant.mRID",
                            codes.getOrDefault(series.owner(), series.owner()))
                    .add("auction.mRID", listing.name());
            areas(xml, points)
                    .add("contract_MarketAgreement.type", series.track().contractType())
                    .add("contract_MarketAgreement.mRID", contract(series.owner(), series.border()));
            curve(xml, "Measurement", "amount_Price.amount", points);
        });
    }

    /** For the public: each lot's MW sold and, if there are any, their price. */
    public Stream<byte[]> prices(List<LotResult> results) {
        Map<Series, List<Point>> all = new TreeMap<>(ORDER);
        for (LotResult lot : results) {
            Flow flow = flow(lot.lot());
            int soldMw = lot.cleared().map(LotResult.Cleared::soldMw).orElse(0);
            all.computeIfAbsent(new Series("", 0, track(lot.lot())), _ -> new ArrayList<>())
                    .add(new Point(flow, soldMw, lot.price(), Optional.empty()));
        }
        Markup xml = heading("Publication", "publicationdocument:7:3", "A25", exchange, "A33");
        return document(xml, all, (series, points) -> {
            xml.add("auction.mRID", Optional.of(listing.name()).filter(name -> name.length() <= MAX_PUBLISHED_ID))
                    .add("auction.type", "A02");
            areas(xml, points)
                    .add("contract_MarketAgreement.type", series.track().contractType());
            curve(xml, "Measure", "price.amount", points);
        });
    }

    /** What each winner has won of a lot. */
    public static List<Share> shares(LotRows lot) {
        return lot.wonMw().entrySet().stream()
                .map(won -> new Share(
                        won.getKey(),
                        lot.lot().name(),
                        won.getValue(),
                        lot.result().price().orElseThrow()))
                .toList();
    }

    private String contract(String account, String border) {
        return id("contract " + account + " " + border);
    }

    private String id(String of) {
        return ID.hash(auction, of).toString().substring(0, ID_DIGITS);
    }

    /** Where the offer names none: daily, weekly, monthly, yearly or else long-term, by the days that the auction spans. */
    private String usualContractType() {
        long days = Math.round(period.minutes() / (double) Duration.ofDays(1).toMinutes());
        if (days <= 1) {
            return "A01";
        }
        if (days == 7) {
            return "A02";
        }
        if (days >= 28 && days <= 31) {
            return "A03";
        }
        return days == 365 || days == 366 ? "A04" : "A06";
    }

    private Flow flow(String lot) {
        return Objects.requireNonNull(flows.get(lot));
    }

    private Track track(String lot) {
        return Objects.requireNonNull(tracks.get(lot));
    }

    private Markup heading(String kind, String schema, String type, String receiver, String role) {
        return new Markup(kind + "_MarketDocument", "451-3:" + schema)
                .add("mRID", id(kind + " " + receiver))
                .add("revisionNumber", 1)
                .add("type", type)
                .party("sender", exchange, Parties.ALLOCATOR)
                .party("receiver", receiver, role)
                .created(Times.instant(listing.closeNs()))
                .interval("period.timeInterval", period)
                .eic("domain.mRID", flow(listing.lots().getFirst().name()).to());
    }

    private static Stream<byte[]> document(
            Markup xml, Map<Series, List<Point>> all, BiConsumer<Series, List<Point>> body) {
        Iterator<Map.Entry<Series, List<Point>>> left = all.entrySet().iterator();
        return IntStream.rangeClosed(1, all.size() + 1).mapToObj(number -> {
            if (left.hasNext()) {
                Map.Entry<Series, List<Point>> series = left.next();
                xml.open("TimeSeries").add("mRID", number);
                body.accept(series.getKey(), series.getValue());
            }
            return xml.close().take();
        });
    }

    private static Markup areas(Markup xml, List<Point> points) {
        Flow flow = points.getFirst().flow();
        return xml.add("businessType", ALLOCATED_WITH_PRICE)
                .eic("in_Domain.mRID", flow.to())
                .eic("out_Domain.mRID", flow.from());
    }

    /** @param measure how this schema spells the word in the names of units */
    private static void curve(Markup xml, String measure, String price, List<Point> points) {
        xml.add("quantity_" + measure + "_Unit.name", "MAW")
                .add("currency_Unit.name", "EUR")
                .add("price_" + measure + "_Unit.name", "MWH")
                .add("curveType", "A01");
        for (List<Point> run : runs(points)) {
            Interval first = run.getFirst().flow().time();
            xml.open("Period")
                    .interval(
                            "timeInterval", first.spanning(run.getLast().flow().time()))
                    .add(
                            "resolution",
                            Resolution.ofTheCalendar(first)
                                    .map(Object::toString)
                                    .orElse("PT" + first.minutes() + "M"));
            int position = 0;
            for (Point point : run) {
                xml.open("Point")
                        .add("position", ++position)
                        .add("quantity", point.mw())
                        .add(price, point.price())
                        .add("secondaryQuantity", point.bid().flatMap(Award.Part::quantity))
                        .add("bidAmount_Price.amount", point.bid().map(Award.Part::amount))
                        .close();
            }
            xml.close();
        }
    }

    /** A period has steps of one length, with no gap. A step of the calendar has one to itself. */
    private static List<List<Point>> runs(List<Point> points) {
        points.sort(Comparator.comparing(point -> point.flow().time().start()));
        List<List<Point>> runs = new ArrayList<>();
        Interval last = null;
        for (Point point : points) {
            Interval time = point.flow().time();
            if (last == null
                    || !last.end().equals(time.start())
                    || last.minutes() != time.minutes()
                    || Resolution.ofTheCalendar(last)
                            .or(() -> Resolution.ofTheCalendar(time))
                            .isPresent()) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(point);
            last = time;
        }
        return runs;
    }
}
