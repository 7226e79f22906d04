package gavel.client.trader;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Lets the books that a later one has swept leave memory, and spares the next process their reading. Thread-safe. */
final class SweptBooks {
    private final OwnAuction auction;
    private final AtomicInteger requests = new AtomicInteger();
    private volatile boolean areListed;

    // Both are guarded as words are.
    private long triedRevision;
    private boolean isCutShort;

    SweptBooks(OwnAuction auction) {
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

    /** Writes the {@link Shortcut} to the latest book that has its receipt. */
    void cutShort() {
        if (auction.trader.stores.flush().isEmpty()) {
            var _ = auction.look(view -> {
                view.present().lines().books().stream()
                        .filter(commit -> commit.isProven() && commit.precedence.revision() > triedRevision)
                        .max(Comparator.comparing(commit -> commit.precedence))
                        .ifPresent(commit -> cutShort(view, commit));
                return view;
            });
        }
    }

    void letGo() {
        cutShort();
        var _ = auction.trader.stores.look(() -> {
            if (isCutShort && !areListed && requests.get() == 0) {
                auction.store.words().forgetPast();
                isCutShort = false;
            }
            return this;
        });
    }

    private void cutShort(View view, Word commit) {
        triedRevision = commit.precedence.revision();
        List<Word> members = view.present().sets().membersOf(commit.slot);
        if (members.stream().allMatch(word -> view.line(word.id).all().contains(word))) {
            List<Fact.Tie> ties = members.stream()
                    .flatMap(word -> view.line(word.id).tieRank(word).stream()
                            .filter(rank -> !rank.equals(word.rank().orElseThrow()))
                            .map(rank -> new Fact.Tie(word.slot, rank)))
                    .toList();
            isCutShort = auction.store.cutShortAt(triedRevision, ties);
        }
    }
}
