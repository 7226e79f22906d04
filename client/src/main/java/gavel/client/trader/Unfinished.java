package gavel.client.trader;

import gavel.client.trader.Origin.Reach;
import java.util.Optional;
import java.util.stream.Stream;

/** What a list says of this folder's instructions that none of its bids shows, until they count or the trader has given others. */
record Unfinished(View view) {
    private static final String AMBIGUOUS =
            "a book had set other bids there, and with no reference nothing says which of them you mean: give it again for one of those, or set a book";

    Stream<String> notes() {
        Stream<String> lapsed = undated().flatMap(word -> whyLapsed(word).map(why -> told(word, why)).stream());
        return Stream.concat(lapsed, withdrawals()).distinct();
    }

    /** Where a bid may stand that the trader meant to change, and only the trader can say which. */
    Stream<String> alerts() {
        // An earlier book may have come only after a withdrawal.
        Stream<Word> dated = view.lots()
                .flatMap(view::wideWithdrawals)
                .filter(word -> view.turn(word) > 0 && !view.isVoid(word))
                .filter(word -> !word.sweeps() && !word.isUntimed() && !view.hasHeir(word));
        Stream<String> ambiguous = Stream.concat(undated(), dated)
                .filter(word -> view.isOpen() && fate(word) == Instruction.Fate.AMBIGUOUS)
                .map(word -> told(word, AMBIGUOUS));
        Stream<String> inVain = VoidChange.withUntimed(view)
                .flatMap(word ->
                        VoidChange.of(view, word).flatMap(VoidChange::whyInVain).map(why -> told(word, why)).stream());
        return Stream.concat(ambiguous, inVain).distinct();
    }

    private Stream<Word> undated() {
        return view.untimed()
                .filter(word -> view.isOpen()
                        ? Instruction.isOpen(view, word)
                        : view.hasLapsed(word) && !Instruction.hasOtherSeals(view, word));
    }

    private Instruction.Fate fate(Word word) {
        long latest = Instruction.estimate(word).orElse(word.isUntimed() ? Long.MAX_VALUE : word.precedence.revision());
        return new Instruction(view, word).resolve(latest).fate();
    }

    private static String told(Word word, String why) {
        return "your %s on %s does not count, since %s"
                .formatted(word.reaches(Reach.NOTHING) ? "new bid" : "change", word.id.lot(), why);
    }

    private Optional<String> whyLapsed(Word word) {
        return switch (fate(word)) {
            case SUPERSEDED -> Optional.empty();
            case AMBIGUOUS -> Optional.of(AMBIGUOUS).filter(_ -> !view.isOpen());
            case LAPSED ->
                Optional.of(
                        word.reaches(Reach.NOTHING)
                                ? "a book or another machine had used its line or its reference"
                                : "another machine had ended that bid or put a new one in its place");
            case APPLIES ->
                Optional.of("it has not been put after another machine's instruction: give it again")
                        .filter(_ -> isHidden(word) && !word.isWithdrawal());
        };
    }

    /** The bid that such a one is to end may be on its way from another machine. */
    private Stream<String> withdrawals() {
        Stream<Word> unsent = view.listings().stream()
                .flatMap(listing -> listing.unproven().stream())
                .filter(word -> word.isWithdrawal() && view.line(word.id).awaits(word));
        Stream<Word> undated = view.untimed().filter(word -> word.isWithdrawal() && Dating.isDue(view, word));
        return Stream.concat(unsent, undated)
                .filter(word -> view.isOpen() && view.turn(word) > 0 && isHidden(word))
                .map(word -> "your withdrawal on %s is unconfirmed, so it may not end its bid: give it again"
                        .formatted(word.id.lot()));
    }

    private boolean isHidden(Word word) {
        LineView line = view.line(word.id);
        return !line.top().equals(Optional.of(word))
                || (word.isWithdrawal()
                        && line.bid()
                                .filter(bid -> bid.state() == OwnBid.State.UNCONFIRMED)
                                .isEmpty());
    }
}
