package gavel.client.trader;

import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lets the books that a later one has swept, and {@link Buried} entries, leave memory, and spares the next process their reading. Thread-safe. */
final class History {
    private static final Duration RUSH = Duration.ofMinutes(3);
    private static final long BELOW_ANY_BOOK = 1;

    private final OwnAuction auction;
    private final AtomicInteger requests = new AtomicInteger();
    private final Rounds<Boolean> soon = new Rounds<>(() -> {
        letGo();
        return true;
    });
    private volatile boolean areListed;

    // These are guarded as words are.
    private long triedRevision;
    private boolean hasVoidRows;
    private boolean isCutShort;
    private Set<Digest> buried = Set.of();

    History(OwnAuction auction) {
        this.auction = auction;
    }

    /** They stay for as long as the request, whose plan may rest on them. */
    <T> T keptDuring(Supplier<T> request) {
        requests.incrementAndGet();
        try {
            return request.get();
        } finally {
            requests.decrementAndGet();
        }
    }

    /** For a program that lists them, and would otherwise read them all again after each book. */
    void keep() {
        areListed = true;
    }

    /** Whether single entries make {@link #letGo} worth its while. That holds up instructions, so it waits out the last minutes. Only inside a look. */
    private boolean isLong() {
        return !hasVoidRows
                && auction.store.hasLongHistory()
                && auction.info().closeNs() - auction.trader.client.clock().guessNs() > RUSH.toNanos();
    }

    /** Writes the {@link Shortcut}, if a later book has its receipt or the history is long. */
    private void cutShort() {
        if (auction.look(this::isDue) && auction.trader.stores.flush().isEmpty()) {
            var _ = auction.look(view -> isDue(view) && cutShort(view));
        }
    }

    void letGo() {
        cutShort();
        var _ = auction.trader.stores.look(() -> {
            if (isCutShort && !areListed && requests.get() == 0) {
                auction.store.words().forgetPast(buried);
                isCutShort = false;
                buried = Set.of();
            }
            return this;
        });
    }

    /** The same on a thread of its own. If it fails, the next process only takes longer. */
    CompletableFuture<Boolean> letGoSoon() {
        return soon.next().exceptionally(_ -> false);
    }

    /** Only inside a look. */
    boolean isDue(View view) {
        return lastBook(view)
                        .filter(book -> book.precedence.revision() > triedRevision)
                        .isPresent()
                || isLong();
    }

    private static Optional<Word> lastBook(View view) {
        return view.present().lines().books().stream()
                .filter(book -> book.receipt.isPresent())
                .max(Comparator.comparing(commit -> commit.precedence));
    }

    private boolean cutShort(View view) {
        Optional<Word> book = lastBook(view);
        triedRevision = book.map(commit -> commit.precedence.revision()).orElse(BELOW_ANY_BOOK);
        Sets sets = view.present().sets();
        buried = isLong() ? Buried.in(view.present()) : Set.of();
        List<Word> members = Stream.concat(book.map(commit -> sets.membersOf(commit.slot)).stream(), sets.borderBooks())
                .flatMap(List::stream)
                .filter(member -> member.precedence.revision() >= triedRevision && !buried.contains(member.slot))
                .filter(member -> !(member.isInAPart() && view.isVoid(member)))
                .toList();
        List<Fact.Tie> ties = new ArrayList<>();
        for (Word member : members) {
            LineView line = view.line(member.id);
            hasVoidRows = !line.all().contains(member);
            if (hasVoidRows) {
                buried = Set.of();
                return false;
            }
            line.tieRank(member)
                    .filter(rank ->
                            member.isInAPart() || !rank.equals(member.rank().orElseThrow()))
                    .ifPresent(rank -> ties.add(new Fact.Tie(member.slot, rank)));
        }
        isCutShort = auction.store.cutShortAt(triedRevision, ties, buried);
        return isCutShort;
    }
}
