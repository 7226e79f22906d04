package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What one trader has to do with one listing. The methods that give a view or a setting are for use inside a look. */
final class OwnAuction {

    final Trader trader;
    final Digest id;
    final Stores.Store store;
    final Sender sender;
    final Survey survey;

    final Direct direct = new Direct(this);
    final History history = new History(this);

    /** Thousands of callers may ask at once, and need not take turns for it. */
    private volatile Optional<Terms> terms = Optional.empty();

    OwnAuction(Trader trader, Digest id) {
        this.trader = trader;
        this.id = id;
        this.store = trader.stores.of(id);
        this.survey = new Survey(trader, id);
        this.sender =
                new Sender(trader.stores, store, survey, () -> trader.client.bidding(id, info().closeNs(), shard()));
    }

    int shard() {
        return trader.homes.in(id);
    }

    AuctionInfo info() {
        return trader.catalogue.auction(id);
    }

    <T> T look(Function<View, T> work) {
        return trader.stores.look(() -> {
            sender.collect();
            return work.apply(view());
        });
    }

    View view() {
        List<Words> listings = trader.catalogue.lineage(id).stream()
                .map(listing -> trader.stores.of(listing.id()).words().after(listing))
                .filter(words -> words.auction().equals(id) || !words.isOld())
                .toList();
        AuctionInfo info = info();
        Optional<VerifyingKey> key = admittedKey();
        listings.stream()
                .filter(words -> !words.hasOneKey() || words.needsPast())
                .forEach(words -> trader.stores.of(words.auction()).recall());
        return new View(info, listings, key, trader.keys.all());
    }

    /** From now on a view has the earlier books too. Returns whether it lacked them. */
    boolean recall() {
        return recall(_ -> true);
    }

    /** A row that an earlier book had may be stale. So the next read and view show those of their lots. */
    void expect(List<Wish> wishes) {
        List<String> lots = wishes.stream().map(Wish::lot).toList();
        var _ = recall(listing -> {
            Words words = listing.words();
            words.skipping().readWhole(lots);
            if (!words.lacksPast()) {
                return false;
            }
            References references = view().references();
            return !listing.equals(store)
                    || words.mayHaveChosenLines()
                    || Rows.numbered(words.terms().orElseThrow(), wishes).stream()
                            .anyMatch(wish -> listing.mayHaveLeftOut(
                                    wish, lines(wish), references.marks(wish.lot(), wish.reference())));
        });
    }

    /** Until the read it is not known which key the listing takes. */
    private List<Line> lines(Wish numbered) {
        return numbered.line().isEmpty()
                ? trader.keys.all().stream()
                        .map(key -> new KeySecrets(key, id)
                                .namedLine(terms().listing().name(), numbered.lot(), numbered.reference()))
                        .toList()
                : List.of(Line.parse(numbered.line()));
    }

    private boolean recall(Predicate<Stores.Store> isNeeded) {
        return trader.stores.look(() -> {
            List<Stores.Store> lacking = trader.catalogue.lineage(id).stream()
                    .map(listing -> trader.stores.of(listing.id()))
                    .filter(listing -> isNeeded.test(listing) && listing.words().lacksPast())
                    .toList();
            lacking.forEach(Stores.Store::recall);
            return !lacking.isEmpty();
        });
    }

    /** Whether any process has read a quorum into the folder. */
    boolean canPlanByTheFolder() {
        return admission().isPresent()
                && trader.stores.look(() -> store.words().lastRead().isPresent()
                        && store.words().terms().isPresent());
    }

    /** From the folder if it has them. */
    Terms terms() {
        if (terms.isEmpty()) {
            terms = Optional.of(new ListingRead(trader, info()).terms());
        }
        return terms.orElseThrow();
    }

    /** As the folder last heard. */
    Optional<VerifyingKey> admittedKey() {
        return admission().map(AccountInfo.Admission::key);
    }

    boolean isInTheRush() {
        return new ListingRead(trader, info()).isInTheRush();
    }

    /**
     * Under a credit limit, when the folder last had all of the account's bids in every auction, by the validators' time. It is 0 if
     * it never has, or cannot read them all.
     */
    Optional<Long> fundsAsOfNs(View view) {
        if (!view.present().hasLimit()) {
            return Optional.empty();
        }
        Survey.Reading last = survey.last();
        Funds funds = funds(last, Optional.empty());
        long readNs =
                funds.listings().stream().mapToLong(Words::wholeAsOfNs).min().orElse(0);
        long pushedNs =
                trader.openWatch().map(watch -> watch.wholeNs().orElse(0)).orElse(0L);
        return Optional.of(funds.holdsMore() || last.hidesExposure() ? 0 : Math.max(readNs, pushedNs));
    }

    /** Whether it was listed before 4.0.0. */
    boolean isOld() {
        return trader.stores.look(() -> store.words().isOld());
    }

    /** The one that the listing takes. */
    SigningKey key() {

        VerifyingKey taken = admission()
                .orElseThrow(() -> new ClusterException(
                        true,
                        trader.name() + " is not admitted to " + info().name()
                                + ": the exchange suspended it from that auction, or enrolled it after the close"))
                .key();
        return trader.keys
                .find(taken)
                .or(() -> {
                    trader.keys.reload();
                    return trader.keys.find(taken);
                })
                .orElseThrow(() -> new IllegalArgumentException(
                        info().name() + " takes the key " + taken + ", which is not in the account's folder"));
    }

    /** @param unsealedCents what drafts that are no words yet may need of the funds */
    Setting setting(Survey.Reading reading, Timing timing, BigInteger unsealedCents) {
        View view = view();
        return new Setting(
                view,
                view.present().terms().orElseThrow(),
                new KeySecrets(key(), id),
                trader.catalogue.admitted().deposit(),
                funds(reading, Optional.of(id)).holding(unsealedCents),
                timing,
                unreadEarlier(view),
                unreadExposure());
    }

    /** Call {@link Stores#flush} first, outside the look, for the notes. */
    Caveats caveats(View view, Survey.Reading reading, List<String> moreAlerts, List<String> unwritten) {
        Funds funds = funds(reading, Optional.empty());
        Optional<Money> excess = funds.excess().filter(_ -> !info().hasEnded() && !reading.isPartial());
        List<String> alerts = new ArrayList<>(moreAlerts);
        alerts(view, reading, funds, excess).forEach(alerts::add);
        reading.refusal().map(Caveats::refused).ifPresent(alerts::add);
        if (view.isOpen() && view.present().all().isEmpty() && hasOldBids()) {
            alerts.add("the bids in the cancelled listing from before 4.0.0 are not carried over: send them anew");
        }
        List<String> notes = new ArrayList<>(unwritten);
        if (view.present().unshown() > 0) {
            (info().hasEnded() ? notes : alerts)
                    .add("the account has %d more entries in this auction, which another folder sealed before 4.0.0"
                            .formatted(view.present().unshown()));
        }
        damage(view).forEach(notes::add);
        if (reading.isPartial()) {
            notes.add(
                    "the folder is far behind, so it has read only what bears on this command, and has not checked the funds against your other bids");
        }
        view.uncommitted(_ -> moreAlerts.isEmpty()).ifPresent(notes::add);
        if (view.isOpen() && reading.shortfall().isEmpty()) {
            view.unreadListing().ifPresent(notes::add);
        }
        Optional<String> doubt =
                reading.shortfall().filter(it -> !it.isRefusal()).map(ClusterException::getMessage);
        return new Caveats(doubt, excess, alerts, notes);
    }

    /** What the trader has to put right, by the folder and the last read. It costs the same however many bids there are. */
    List<String> alerts(View view) {
        Survey.Reading last = survey.last();
        Funds funds = funds(last, Optional.empty());
        return Stream.concat(
                        Stream.of(view.auction())
                                .filter(info -> info.stage() == Stage.CANCELLED)
                                .map(Command::cancelled),
                        alerts(view, last, funds, funds.excess().filter(_ -> !info().hasEnded())))
                .toList();
    }

    /** Those that every answer has. */
    private Stream<String> alerts(View view, Survey.Reading reading, Funds funds, Optional<Money> excess) {
        return Stream.of(
                        excess.map(view.present().hasLimit() ? Caveats::overexposure : Caveats::overdraft).stream(),
                        Stream.of(Caveats.UNKNOWN_EXPOSURE)
                                .filter(_ -> (funds.holdsMore() || reading.hidesExposure()) && !info().hasEnded()),
                        stores(view).flatMap(it -> it.unreadable().stream()))
                .flatMap(some -> some);
    }

    /** Present under a credit limit, until the auction ends, if the folder can read every amount. */
    Optional<Money> exposure(View view) {
        return Optional.of(view.present().holdings())
                .filter(held -> view.present().hasLimit()
                        && !info().hasEnded()
                        && held.unknown().isEmpty())
                .map(held -> Funds.capped(held.cents()));
    }

    private boolean hasOldBids() {
        return trader.catalogue.lineage(id).stream()
                .filter(listing -> !listing.id().equals(id))
                .map(listing -> trader.stores.of(listing.id()).words())
                .anyMatch(words -> words.isOld() && (!words.all().isEmpty() || words.unshown() > 0));
    }

    private Funds funds(Survey.Reading reading, Optional<Digest> wanted) {
        return Funds.of(trader.catalogue.drawing(), this::words, wanted, reading.unseen());
    }

    private Words words(Digest auction) {
        Words words = trader.stores.of(auction).words();
        return trader.catalogue.hasPosition(auction) ? words.after(trader.catalogue.auction(auction)) : words;
    }

    private Optional<String> unreadExposure() {
        return trader.catalogue.admitted().admissions().stream()
                .filter(other -> {
                    Words words = words(other.auction());
                    boolean lacksKey = trader.keys.find(other.key()).isEmpty();
                    return words.hasLimit()
                            && !other.auction().equals(id)
                            && ((lacksKey && words.lastRead().isEmpty())
                                    || !words.holdings().unknown().isEmpty());
                })
                .findFirst()
                .map(other ->
                        "the account's exposure is not known, since the folder lacks the key to read its bids in %s, so this may exceed the funds"
                                .formatted(words(other.auction())
                                        .terms()
                                        .orElseThrow()
                                        .listing()
                                        .name()));
    }

    private Optional<String> unreadEarlier(View view) {
        return view.unreadListing()
                .or(() -> Stream.concat(damage(view), stores(view).flatMap(it -> it.unreadable().stream()))
                        .findFirst());
    }

    private Stream<String> damage(View view) {
        return stores(view).flatMap(it -> it.damage().stream());
    }

    Stream<Stores.Store> stores(View view) {
        return view.listings().stream().map(words -> trader.stores.of(words.auction()));
    }

    private Optional<AccountInfo.Admission> admission() {
        return trader.catalogue.admitted().to(id);
    }
}
