package gavel.client.trader;

import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Schedule;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's auctions and the account's admissions as last heard, so that bids can be listed in an outage. Thread-safe. */
final class Catalogue {
    private static final Comparator<AuctionInfo> PROGRESS = Comparator.comparing(Catalogue::isSettled)
            .thenComparing(AuctionInfo::stage)
            .thenComparingInt(auction -> auction.withdrawnLots().size())
            .thenComparingInt(auction -> auction.capacity().version());

    private final Journal journal;
    private final Map<Digest, AuctionInfo> auctions = new HashMap<>();

    /** An auction moves in the cluster's list until it ends, so two may have been heard at one position. */
    private final Map<Digest, Integer> positions = new HashMap<>();

    /** Each auction as the file has it. */
    private final Map<Digest, AuctionInfo> written = new HashMap<>();
    /** The positions at which an auction has been heard to have ended. */
    private final BitSet endedAt = new BitSet();

    private Fact.Admitted admitted = new Fact.Admitted(Optional.empty(), List.of());

    /** The thread that is in a look, and whether it has read the file in it. */
    private volatile @Nullable Thread looker;

    private boolean hasLooked;

    Catalogue(Path file) {
        this.journal = new Journal(file);
    }

    /** Runs a look, which asks many times, and needs the file read only once. Only one thread may be in one. */
    <T> T during(Supplier<T> look) {
        looker = Thread.currentThread();
        hasLooked = false;
        try {
            return look.get();
        } finally {
            looker = null;
        }
    }

    /** Those that have ended, and then the others, each oldest first. */
    synchronized List<AuctionInfo> all() {
        catchUp();
        return positions.keySet().stream()
                .map(this::auction)
                .sorted(Comparator.comparing((AuctionInfo it) -> !it.hasEnded())
                        .thenComparing(it -> positions.get(it.id())))
                .toList();
    }

    /** Of an auction that has been heard of. */
    synchronized AuctionInfo auction(Digest id) {
        return Objects.requireNonNull(auctions.get(id));
    }

    synchronized Optional<AuctionInfo> heard(Digest id) {
        return Optional.ofNullable(auctions.get(id));
    }

    /** Whether a mark names a bid in the listing. That is taken to be so of one that has not been heard of. */
    synchronized boolean hasMarks(Digest id) {
        catchUp();
        return !auctions.containsKey(id) || LotHistory.hasMarks(auction(id).rules());
    }

    synchronized boolean hasPosition(Digest id) {
        return positions.containsKey(id);
    }

    /** To the auctions that have not ended. */
    Fact.Admitted admitted() {
        return admitted(auction -> !auction.hasEnded());
    }

    /** To those that draw on the funds. A settled one does until the account is read again, since only that shows its charge. */
    List<AccountInfo.Admission> drawing() {
        return admitted(auction -> auction.stage() != Stage.CANCELLED).admissions();
    }

    private synchronized Fact.Admitted admitted(Predicate<AuctionInfo> such) {
        catchUp();
        return new Fact.Admitted(
                admitted.deposit(),
                admitted.admissions().stream()
                        .filter(it -> heard(it.auction()).stream().allMatch(such))
                        .toList());
    }

    /** The listing, after the cancelled ones that it took the place of. */
    List<AuctionInfo> lineage(Digest id) {
        List<AuctionInfo> earlier = namesakes(id).stream()
                .takeWhile(other -> !other.id().equals(id))
                .toList();
        Stream<AuctionInfo> cancelled =
                earlier.reversed().stream().takeWhile(other -> other.stage() == Stage.CANCELLED);
        return Stream.concat(Stream.of(auction(id)), cancelled).toList().reversed();
    }

    /** The settled listings, and the cancelled ones whose places they took. */
    Set<Digest> over() {
        Set<Digest> over = new HashSet<>();
        Set<String> settledLater = new HashSet<>();
        for (AuctionInfo listing : all().reversed()) {
            if (isSettled(listing)) {
                settledLater.add(listing.name());
            }
            if (settledLater.contains(listing.name())) {
                over.add(listing.id());
            }
        }
        return over;
    }

    /**
     * A stage never goes back, and no withdrawn lot returns, though validators that lag may say so. Liars may call a settled auction a
     * cancelled listing of another. So a settlement is final, and nothing else changes a name.
     */
    synchronized void hear(AuctionInfo news) {
        auctions.merge(news.id(), news, Catalogue::later);
    }

    private static AuctionInfo later(AuctionInfo old, AuctionInfo news) {
        return PROGRESS.compare(old, news) < 0
                        && (isSettled(news) || news.name().equals(old.name()))
                ? news
                : old;
    }

    private static boolean isSettled(AuctionInfo auction) {
        return auction.stage() == Stage.SETTLED;
    }

    void hear(List<AuctionInfo> listed) {
        hear(0, listed);
    }

    /** Takes nothing, and says false, unless it has all the auctions that ended before these. */
    synchronized boolean hear(Schedule schedule) {
        catchUp();
        boolean follows = endedAt.nextClearBit(0) >= schedule.first();
        if (follows) {
            hear(schedule.first(), schedule.auctions());
        }
        return follows;
    }

    private synchronized void hear(int first, List<AuctionInfo> listed) {
        catchUp();
        for (int i = 0; i < listed.size(); i++) {
            AuctionInfo news = listed.get(i);
            AuctionInfo old = written.get(news.id());
            if (old == null || !later(old, news).equals(old) || (news.hasEnded() && !endedAt.get(first + i))) {
                keep(new Fact.Heard(first + i, news));
            }
        }
        flush();
    }

    /** Hears the account only if that changes nothing in the auctions that have not ended, and says whether it did. */
    synchronized boolean hearIfKnown(AccountInfo account) {
        // The auctions tell of withdrawn lots.
        Function<AccountInfo.Admission, ?> terms = it -> List.of(it.auction(), it.key(), it.funds());
        Fact.Admitted known = admitted();
        boolean isKnown = known.deposit().equals(account.balance().deposit())
                && known.admissions().stream()
                        .map(terms)
                        .toList()
                        .equals(account.admissions().stream().map(terms).toList());
        if (isKnown && !known.equals(admitted)) {
            hear(account);
        }
        return isKnown;
    }

    synchronized void hear(AccountInfo account) {
        Fact.Admitted news = new Fact.Admitted(account.balance().deposit(), account.admissions());
        catchUp();
        if (!news.equals(admitted)) {
            keep(news);
        }
        flush();
    }

    /** Each change of an auction or the account repeats all of it, so the file is rid of the earlier forms as they add up. */
    private void flush() {
        if (journal.hasKept() && journal.flush().isEmpty()) {
            journal.shrink(() -> {
                catchUp();
                Stream<Fact> heard = written.values().stream()
                        .map(it -> new Fact.Heard(Objects.requireNonNull(positions.get(it.id())), it));
                return Stream.concat(heard, Stream.of(admitted)).toList();
            });
        }
    }

    /** It is empty until the listing's own position is known. */
    private List<AuctionInfo> namesakes(Digest id) {
        List<AuctionInfo> all = all();
        String name = auction(id).name();
        return hasPosition(id)
                ? all.stream().filter(other -> other.name().equals(name)).toList()
                : List.of();
    }

    private void catchUp() {
        if (Thread.currentThread().equals(looker)) {
            if (hasLooked) {
                return;
            }
            hasLooked = true;
        }
        journal.unread().forEach(this::apply);
    }

    private void keep(Fact fact) {
        apply(fact);
        journal.keep(fact);
    }

    private void apply(Fact fact) {
        if (fact instanceof Fact.Heard(int position, AuctionInfo auction)) {
            hear(auction);
            written.merge(auction.id(), auction, Catalogue::later);
            endedAt.set(position, endedAt.get(position) || auction.hasEnded());
            if (auction.hasEnded() || !hasPosition(auction.id())) {
                positions.put(auction.id(), position);
            }
        } else if (fact instanceof Fact.Admitted news) {
            admitted = news;
        }
    }
}
