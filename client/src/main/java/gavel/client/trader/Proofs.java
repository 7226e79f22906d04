package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.protocol.file.Evidence;
import gavel.protocol.file.ReceiptFile;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds what proves a bid's latest change in a listing, and never passes off an earlier one's receipt for it. */
record Proofs(View view) {
    /** A lot or a reference comes first, though it is also the start of another entry's slot. */
    Optional<Word> bySlot(String which) {
        Finder finder = new Finder(view);
        Collection<Word> fitting = finder.withSlot(which);
        return fitting.stream()
                .filter(_ ->
                        fitting.size() == 1 && finder.lines(BidName.of(which)).isEmpty())
                .findFirst()
                .or(() -> view.present().sets().commits().stream()
                        .filter(commit -> commit.slot.toString().equalsIgnoreCase(which))
                        .findFirst());
    }

    Bids.Proof of(String which, Survey.Reading reading) {
        List<Word> downwards = bySlot(which).map(List::of).orElseGet(() -> line(BidName.of(which), reading));
        Word word = Collections.min(downwards, Comparator.comparing(Word::hasFailed));
        Optional<Word> dropped = downwards.stream()
                .filter(bid -> word.isCommit() && !bid.isWithdrawal())
                .max(Comparator.comparing(Word::isProven).thenComparing(view.order()));
        Evidence evidence = word.evidence().orElseThrow(() -> {
            String problem = "there is no receipt for slot " + word.slot;
            return word.hasFailed() || view.auction().hasEnded()
                    ? new IllegalArgumentException(problem + ", which does not count")
                    : new ClusterException(false, problem + " yet. Name an earlier slot for its receipt");
        });
        return new Bids.Proof(
                evidence instanceof ReceiptFile receipt && dropped.isPresent()
                        ? receipt.dropping(dropped.get().slot)
                        : evidence,
                reading.doubt());
    }

    private List<Word> line(BidName name, Survey.Reading reading) {
        Finder finder = new Finder(view);
        List<LineView> lines = finder.lines(name);
        if (lines.size() > 1 || finder.unclear(name).isPresent()) {
            throw new IllegalArgumentException(
                    "several bids have %s: name one by its slot, which 'gavel bid list' shows"
                            .formatted(name.describe()));
        }
        List<Word> all = lines.stream()
                .flatMap(line -> line.all().stream())
                .filter(word -> word.listing.equals(view.present()))
                .toList();
        // A book's commit says nothing of a line that has had no bid.
        boolean hadBid = all.stream().anyMatch(word -> !word.isWithdrawal());
        List<Word> here =
                all.stream().filter(word -> hadBid || !word.isCommit()).toList();
        if (here.isEmpty()) {
            throw reading.shortfall()
                    .<RuntimeException>map(shortfall -> shortfall)
                    .orElseGet(() -> new IllegalArgumentException("no bid in this listing has " + name.describe()));
        }
        return here;
    }
}
