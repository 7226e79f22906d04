package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Moment;
import gavel.client.Slew;
import gavel.client.TimeBounds;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What one trader has to do with one listing. The methods that give a view or a setting are for use inside a look. */
final class OwnAuction {
    private static final List<Duration> LAST_TRIES =
            List.of(Command.NEAR_CLOSE, Duration.ofSeconds(3), Duration.ofSeconds(2), Duration.ofSeconds(1));

    final Trader trader;
    final Digest id;
    final Stores.Store store;
    final Sender sender;
    final Survey survey;

    /** The time by a book's receipt, for a request that has had no other. */
    volatile Optional<TimeBounds> stamp = Optional.empty();

    final SweptBooks sweptBooks = new SweptBooks(this);

    private final AtomicBoolean finishesBeforeTheClose = new AtomicBoolean();

    /** Whether the folder has the listing's terms, and has read that it has lines. Thousands of callers may ask at once. */
    private volatile boolean isKnown;

    OwnAuction(Trader trader, Digest id) {
        this.trader = trader;
        this.id = id;
        this.store = trader.stores.of(id);
        this.sender = new Sender(trader.stores, store, () -> trader.client.bidding(id, info().closeNs(), trader.shard));
        this.survey = new Survey(trader, id);
    }

    AuctionInfo info() {
        return trader.catalogue.auction(id);
    }

    /** The listing that has taken this one's place, or else this one. */
    OwnAuction present() {
        return trader.auction(trader.catalogue.present(id).id());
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
        Optional<VerifyingKey> key = admission().map(AccountInfo.Admission::key);
        listings.stream()
                .filter(words -> !words.hasOneKey() || words.needsPast())
                .forEach(words -> trader.stores.of(words.auction()).recall());
        return new View(info, listings, key, trader.keys.all());
    }

    /** From now on a view has the earlier books too. Returns whether it lacked them. */
    boolean recall() {
        return recall(_ -> true);
    }

    /** A row that any earlier book had is a repeat, and must not come back. So the next read and view show those of their lots. */
    void expect(List<Wish> wishes) {
        List<String> lots = wishes.stream().map(Wish::lot).toList();
        var _ = recall(listing -> {
            listing.words().skipping().readWhole(lots);
            if (!listing.words().lacksPast()) {
                return false;
            }
            View view = view();
            return wishes.stream()
                    .anyMatch(wish -> listing.mayHaveLeftOut(
                            wish, view.marks(wish.lot(), wish.reference()), !listing.equals(store)));
        });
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

    /** Whether the folder knows enough to plan without a read. */
    boolean canPlan() {
        return (isKnown || trader.stores.look(() -> store.words().terms().isPresent()))
                && (admission().isPresent() || info().stage() == Stage.CANCELLED);
    }

    /** Whether any process has read a quorum into the folder. */
    boolean hasBeenRead() {
        return isKnown
                || trader.stores.look(() -> {
                    Words words = store.words();
                    isKnown = words.lastRead().isPresent() && words.terms().isPresent() && !words.isOld();
                    return words.lastRead().isPresent();
                });
    }

    boolean isConfidential() {
        return trader.stores.look(() -> store.words().isConfidential());
    }

    /** Whether it was listed before 4.0.0. */
    boolean isOld() {
        return !isKnown && trader.stores.look(() -> store.words().isOld());
    }

    /** The key to seal with. A change that is kept for a cancelled listing has the key of its bid. */
    SigningKey key() {
        if (info().stage() == Stage.CANCELLED) {
            return view().key().flatMap(trader.keys::find).orElseGet(trader.keys::likeliest);
        }
        VerifyingKey taken = admission()
                .orElseThrow(() -> new ClusterException(
                        true,
                        trader.name() + " is not admitted to " + info().name()
                                + ": the exchange suspended it from that auction, or enrolled it after the close"))
                .key();
        SigningKey key = trader.keys
                .find(taken)
                .or(() -> {
                    trader.keys.reload();
                    return trader.keys.find(taken);
                })
                .orElseThrow(() -> new IllegalArgumentException(
                        info().name() + " takes the key " + taken + ", which is not in the account's folder"));
        trader.keys.requireNoNewerInUse(key, store.words());
        return key;
    }

    Setting setting(Survey.Reading reading, Caller caller) {
        View view = view();
        return new Setting(
                view,
                view.present().terms().orElseThrow(),
                new KeySecrets(key(), id),
                trader.catalogue.admitted().deposit(),
                funds(reading, Optional.of(id)),
                timing(view, reading, caller),
                reading.doubt()
                        .filter(_ -> !survey.wasEverWhole())
                        .map(why -> "the account's bids could not be read, so a new one may double one of them: " + why)
                        .or(() -> unreadListing(view)),
                unreadEarlier(view),
                unreadExposure(),
                trader.writeOnly);
    }

    /** The folder's words that wait for a read. */
    List<Word> undated() {
        return look(
                view -> view.untimed().filter(word -> Dating.isDue(view, word)).toList());
    }

    /** Those too for which a read is not sure to do anything. */
    List<Word> untimed() {
        return look(view -> VoidChange.withUntimed(view).toList());
    }

    /**
     * Stores what {@link Dating} makes of the words, each in its own listing, and sends nothing.
     *
     * @param reading of a read that began after they were given
     */
    void date(List<Word> words, Survey.Reading reading, Caller caller) {
        // A listing that has a successor does not show all that has been said.
        try {
            for (int left = untimed().size(); left > 0 && present().equals(this); left--) {
                Optional<Words> listing = look(view -> drafts(view, words, reading, caller).stream()
                        .findFirst()
                        .map(Draft::listing));
                if (listing.isEmpty()
                        || date(listing.get(), words, reading, caller).isEmpty()) {
                    return;
                }
            }
        } catch (UncheckedIOException _) {
            // The words stay undated, and so unconfirmed. Throwing would say that they were never stored.
        }
    }

    /** From now on, undated words get more tries before the close. */
    void finishBeforeTheClose() {
        if (!finishesBeforeTheClose.getAndSet(true)) {
            for (Duration left : LAST_TRIES) {
                trader.client.clock().at(info().closeNs() - left.toNanos(), () -> new Bids(this).resend(Progress.NONE));
            }
        }
    }

    /** Call {@link Stores#flush} first, outside the look, for the notes. */
    Caveats caveats(View view, Survey.Reading reading, List<String> moreAlerts, List<String> unwritten) {
        Funds funds = funds(reading, Optional.empty());
        Optional<Money> excess = funds.excess().filter(_ -> !info().hasEnded() && !trader.focus.isNarrow());
        List<String> alerts = new ArrayList<>(moreAlerts);
        excess.map(view.present().hasLimit() ? Caveats::overexposure : Caveats::overdraft)
                .ifPresent(alerts::add);
        if ((funds.holdsMore() || reading.hidesExposure()) && !info().hasEnded()) {
            alerts.add(Caveats.UNKNOWN_EXPOSURE);
        }
        reading.refusal()
                .ifPresent(refusal ->
                        alerts.add("the bids are shown as the folder last knew them: " + refusal.getMessage()));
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
        trader.focus.note(id).ifPresent(notes::add);
        view.uncommitted(_ -> moreAlerts.isEmpty()).ifPresent(notes::add);
        if (view.isOpen() && reading.shortfall().isEmpty()) {
            unreadListing(view).ifPresent(notes::add);
        }
        Optional<String> doubt =
                reading.shortfall().filter(it -> !it.isRefusal()).map(ClusterException::getMessage);
        return new Caveats(doubt, excess, alerts, notes);
    }

    /** Present under a credit limit, until the auction ends, if the folder can read every amount. */
    Optional<Money> exposure(View view) {
        return Optional.of(view.present().holdings())
                .filter(held -> view.present().hasLimit()
                        && !info().hasEnded()
                        && held.unknown().isEmpty())
                .map(held -> Funds.capped(held.cents()));
    }

    private List<Word> date(Words listing, List<Word> words, Survey.Reading reading, Caller caller) {
        Stores.Store home = trader.stores.of(listing.auction());
        return home.write(() -> {
            View view = view();
            List<Draft> drafts = drafts(view, words, reading, caller).stream()
                    .filter(draft -> draft.listing().equals(listing))
                    .toList();
            return view.key().flatMap(trader.keys::find).stream()
                    .flatMap(key -> trader
                            .sealing(listing.auction())
                            .seal(
                                    drafts,
                                    key,
                                    trader.keys.all(),
                                    listing.terms().orElseThrow(),
                                    trader.writeOnly)
                            .stream())
                    .map(home::add)
                    .toList();
        });
    }

    private List<Draft> drafts(View view, List<Word> words, Survey.Reading reading, Caller caller) {
        return new Dating(view, timing(view, reading, caller), centsBesideDeposits()).next(words);
    }

    private Timing timing(View view, Survey.Reading reading, Caller caller) {

        List<TimeBounds> readings = Stream.concat(
                        trader.client.clock().readings().stream(),
                        stamp.filter(it -> it.isSince(caller.given())).stream())
                .toList();
        return new Timing(
                caller,
                Moment.now(),
                readings,
                () -> view.listings().stream().flatMap(Words::readTimes),
                reading.shortfall().isEmpty(),
                () -> Slew.ns());
    }

    private boolean hasOldBids() {
        return trader.catalogue.lineage(id).stream()
                .filter(listing -> !listing.id().equals(id))
                .map(listing -> trader.stores.of(listing.id()).words())
                .anyMatch(words -> words.isOld() && (!words.all().isEmpty() || words.unshown() > 0));
    }

    private Funds funds(Survey.Reading reading, Optional<Digest> wanted) {
        return Funds.of(trader.catalogue.admitted().admissions(), this::words, wanted, reading.unseen());
    }

    /** It leaves out exposures, which follow from amounts. */
    private BigInteger centsBesideDeposits() {
        List<AccountInfo.Admission> withDeposits = trader.catalogue.admitted().admissions().stream()
                .filter(it -> !words(it.auction()).hasLimit())
                .toList();
        return Funds.of(withDeposits, this::words, Optional.empty(), Money.ZERO).freeCents();
    }

    private Words words(Digest auction) {
        Words words = trader.stores.of(auction).words();
        return trader.catalogue.hasPosition(auction) ? words.after(trader.catalogue.auction(auction)) : words;
    }

    private Optional<String> unreadExposure() {
        return trader.catalogue.admitted().admissions().stream()
                .filter(other -> trader.keys.find(other.key()).isEmpty())
                .map(other -> words(other.auction()))
                .filter(words -> words.hasLimit()
                        && (words.lastRead().isEmpty()
                                || !words.holdings().unknown().isEmpty()))
                .findFirst()
                .map(words ->
                        "the account's exposure is not known, since the folder lacks the key that %s takes, so this may exceed the funds"
                                .formatted(words.terms().orElseThrow().listing().name()));
    }

    private Optional<String> unreadEarlier(View view) {
        return unreadListing(view).or(() -> damage(view).findFirst());
    }

    private static Optional<String> unreadListing(View view) {
        return view.listings().stream()
                .filter(words -> !words.equals(view.present()) && !words.isComplete())
                .findFirst()
                .map(words ->
                        "the cancelled listing %s could not be read, so the folder may lack the last word on a bid"
                                .formatted(words.auction()));
    }

    private Stream<String> damage(View view) {
        return view.listings().stream().flatMap(words -> trader.stores.of(words.auction()).damage().stream());
    }

    private Optional<AccountInfo.Admission> admission() {
        return trader.catalogue.admitted().to(id);
    }
}
