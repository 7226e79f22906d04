package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.FoundEntries;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.former.BidStore.Sealed;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the account's entries that another copy of its folder sealed. Any folder may be an old copy, so "it stands" and
 * "there is no such bid" are said only after a whole comparison. Thread-safe. Hold no lock.
 */
final class Comparisons {
    /** @param shortfall present unless a quorum answered for the key that the auction takes */
    record Outcome(Optional<ClusterException> shortfall) {
        static final Outcome WHOLE = new Outcome(Optional.empty());

        boolean isWhole() {
            return shortfall.isEmpty();
        }

        boolean isRefused() {
            return shortfall.filter(ClusterException::isRefusal).isPresent();
        }

        Optional<String> doubt() {
            return shortfall.map(cause ->
                    "the folder could not be compared with the cluster, and may be an old copy: " + cause.getMessage());
        }

        void require() {
            if (!isWhole()) {
                throw new ClusterException(isRefused(), doubt().orElseThrow());
            }
        }
    }

    private static final Duration BRIEF = Duration.ofSeconds(1);

    private final Trader trader;
    private final AuctionStage stage;
    private final BidStore store;
    private final Lookups lookups;
    private final NextAnswer<Outcome> answers = new NextAnswer<>();
    private volatile @Nullable SigningKey key;
    private volatile boolean wasWhole;
    /** The client's answers without a quorum when the stage was last heard from one. */
    private volatile long staleAnswers;

    Comparisons(Trader trader, AuctionStage stage, BidStore store, Lookups lookups) {
        this.trader = trader;
        this.stage = stage;
        this.store = store;
        this.lookups = lookups;
    }

    /** Says which key the auction takes, which spares trying the others. */
    void use(SigningKey taken) {
        key = taken;
    }

    /** The key that signed this entry, and so the one that the auction takes. */
    SigningKey keyOf(Sealed entry) {
        VerifyingKey signer = entry.entry().key(0);
        SigningKey known = key;
        if (known == null || !known.verifyingKey().equals(signer)) {
            known = trader.folder().keys().stream()
                    .filter(own -> own.verifyingKey().equals(signer))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "the bid was sealed with the key " + signer + ", which is not in the account's folder"));
            key = known;
        }
        return known;
    }

    /** One that begins after this call. An earlier one would miss what another copy has sent since. */
    CompletableFuture<Outcome> next() {
        return answers.get(this::compare);
    }

    Outcome now() {
        return Futures.join(next());
    }

    /** Whether one has been whole since the store was opened. */
    boolean wasWhole() {
        return wasWhole;
    }

    /** Waits for one. After the first that was whole it waits only briefly, so that a desk stays usable without a quorum. */
    Outcome briefly(CompletableFuture<Outcome> begun) {
        return wasWhole ? atMostBriefly(begun) : Futures.join(begun);
    }

    static Outcome atMostBriefly(CompletableFuture<Outcome> begun) {
        Outcome late = new Outcome(Optional.of(new ClusterException(false, "too few validators answered in time")));
        return Futures.join(begun.copy().completeOnTimeout(late, BRIEF.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** Does nothing until a comparison has shown which key the auction takes. */
    void glance(int validator) {
        SigningKey taken = key;
        if (taken == null) {
            return;
        }
        List<Sealed> known = store.locked(store::entries);
        List<Digest> slots = known.stream().map(Sealed::slot).toList();
        if (search(slots).entries().count() > 0) {
            var _ = now();
        }
        // An entry can be found a moment before it has a receipt.
        List<Sealed> doubtful = store.locked(() -> known.stream()
                .filter(entry -> store.isFound(entry) && store.isDoubtful(entry))
                .filter(entry -> !store.families().of(entry).isOverridden(entry))
                .toList());
        lookups.receiptsIfAny(doubtful);
    }

    /** Throws if no quorum has answered since the store was opened, though one might later. */
    void beforeRefusing() {
        Outcome outcome = briefly(next());
        if (!wasWhole && !outcome.isRefused()) {
            outcome.require();
        }
    }

    private Outcome compare() {
        if (!store.locked(store::isComplete)) {
            return ask();
        }
        // Releases before 3.0.0 did not refill a cancelled auction, so a quorum may have gained entries since it
        // answered.
        if (!wasWhole && stage.lastHeard().stage() == Stage.CANCELLED) {
            var _ = ask();
            wasWhole = true;
        }
        return Outcome.WHOLE;
    }

    private Outcome ask() {
        record Before(List<Digest> slots, List<Sealed> held) {}
        boolean ended = stage.lastHeard().hasEnded();
        Before before = store.locked(
                () -> new Before(store.entries().stream().map(Sealed::slot).toList(), store.held()));
        FoundEntries found;
        List<Note.Found> named;
        try {
            found = search(before.slots());
            named = withLots(found.entries());
        } catch (ClusterException e) {
            return new Outcome(Optional.of(e));
        }
        Outcome outcome = new Outcome(found.shortfall().or(this::doubtOfTheStage));
        lookups.receiptsIfAny(store.locked(() -> {
            List<Sealed> added = store.found(named);
            // The other copy cannot have seen these, so nobody has allowed both. A receipt releases one.
            List<Sealed> doubles = ended ? List.of() : store.families().unconfirmedBeside(added);
            store.hold(doubles, true);
            if (outcome.isWhole() && ended) {
                if (!store.isComplete()) {
                    store.complete();
                }
            } else if (outcome.isWhole()) {
                store.release(before.held().stream()
                        .filter(bid -> !store.mayDouble(bid))
                        .toList());
            }
            return Stream.concat(added.stream(), doubles.stream()).toList();
        }));
        if (outcome.isWhole()) {
            wasWhole = true;
        }
        return outcome;
    }

    /** Validators list the entries of a cancelled auction too, and those that hear no quorum may have called it open. */
    private Optional<ClusterException> doubtOfTheStage() {
        long before = trader.client().answersWithoutQuorum();
        try {
            if (before != staleAnswers
                    && !stage.update().hasEnded()
                    && trader.client().answersWithoutQuorum() != before) {
                return Optional.of(new ClusterException(false, "the validators that answered hear no quorum"));
            }
        } catch (ClusterException e) {
            return Optional.of(e);
        }
        staleAnswers = before;
        return Optional.empty();
    }

    /** Validators refuse every key but the one that the auction takes. */
    private FoundEntries search(List<Digest> known) {
        SigningKey taken = key;
        FoundEntries first = null;
        for (SigningKey tried : taken == null ? likeliestFirst() : List.of(taken)) {
            FoundEntries found = Futures.await(reader().entries(
                            new gavel.protocol.api.AuctionInfo(
                                    auction(), "", 0, 0, gavel.protocol.ledger.Stage.OPEN, java.util.Optional.empty()),
                            trader.name(),
                            tried,
                            known,
                            Futures.PATIENCE));
            if (found.shortfall().isEmpty()) {
                key = tried;
                return found;
            }
            if (first == null
                    || found.entries().count() > 0
                    || (first.shortfall().orElseThrow().isRefusal()
                            && !found.shortfall().orElseThrow().isRefusal())) {
                first = found;
            }
        }
        if (first == null) {
            throw new IllegalArgumentException(trader.folder().path() + " holds no key");
        }
        return first;
    }

    /** If all are refused, the first one's reason is given, which must not be that it is the wrong key. */
    private List<SigningKey> likeliestFirst() {
        List<SigningKey> keys = trader.folder().keys();
        if (keys.size() < 2) {
            return keys;
        }
        Optional<VerifyingKey> signer = store.locked(() ->
                store.entries().stream().findFirst().map(entry -> entry.entry().key(0)));
        return keys.stream()
                .sorted(Comparator.comparing(own -> !signer.equals(Optional.of(own.verifyingKey()))))
                .toList();
    }

    private List<Note.Found> withLots(Entries entries) {
        if (entries.count() == 0) {
            return List.of();
        }
        List<Listing.Lot> lots = Futures.await(reader().listing(auction())).lots();
        return IntStream.range(0, entries.count())
                .filter(i -> entries.lot(i) >= 0 && entries.lot(i) < lots.size())
                .mapToObj(i -> new Note.Found(
                        entries.slot(auction(), lookups.shard(), i),
                        entries.only(i),
                        lots.get(entries.lot(i)).name()))
                .toList();
    }

    private Digest auction() {
        return stage.lastHeard().id();
    }

    private Reader reader() {
        return trader.client().reader();
    }
}
