package gavel.client.trader;

import gavel.client.TimeBounds;
import gavel.protocol.bid.Revision;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the bids that stand over an instruction of this folder's, though nothing shows that they came after it. */
record Unordered(View view) {
    List<String> warnings() {
        return view.lines()
                .filter(LineView::isWanted)
                .flatMap(line -> warning(line, line.top().orElseThrow()).stream())
                .distinct()
                .toList();
    }

    /** What the trader is told of such a bid, until it gives another instruction for it. */
    Optional<String> warning(LineView line, Word bid) {
        if (!view.isOpen() || view.listings().stream().noneMatch(Words::hasHadUntimed)) {
            return Optional.empty();
        }
        return reaching(line, bid)
                .filter(word -> !word.origin().equals(Origin.ELSEWHERE) && !view.isVoid(word))
                .max(view.order())
                .filter(own -> !own.saysTheSame(bid) && view.order().compare(own, bid) < 0 && mayBeLater(own, bid))
                .map(_ ->
                        "your instruction for %s was given without the validators' time, and another machine's overrides it though it may be earlier: give yours again if you still mean it, or else replace the bid with its present amount"
                                .formatted(bid.id.lot()));
    }

    /** The words that would have overridden the bid with a later date. */
    private Stream<Word> reaching(LineView line, Word bid) {
        String lot = bid.id.lot();
        String reference = view.reference(bid);
        return Stream.of(
                        line.all().stream(),
                        view.listings().stream()
                                .flatMap(listing -> listing.lines().sweeps(lot)),
                        reference.isEmpty() ? Stream.<Word>empty() : view.named(lot, reference).stream())
                .flatMap(words -> words);
    }

    /** Whether the word has no time, and no read since shows that the bid came after it. */
    boolean mayBeLater(Word own, Word bid) {
        return own.origin().unread().filter(unread -> !unread.hasEstimate()).isPresent()
                && view.listings().stream()
                        .flatMap(Words::readTimes)
                        .filter(read -> own.origin().given().runsTo(read.at()))
                        .mapToLong(TimeBounds::leastNs)
                        .noneMatch(readNs -> Revision.at(readNs).value() < bid.precedence.revision());
    }
}
