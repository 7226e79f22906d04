package gavel.client.trader;

import gavel.client.trader.Survey.Depth;
import gavel.client.trader.Survey.Reading;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The second half of a {@link Command}: it sends what is stored, reads again, and says what stands. */
record Delivery(OwnAuction auction, Request request, Command.Stored stored, Progress progress, Duration patience) {
    /** Other instructions can keep coming, and must not keep this one from ending. */
    private static final int ROUNDS = 4;

    /** Throws {@link BookNotSet} for a book that is sure not to count. */
    Outcome deliver(Caller caller) {
        return stored.planned().together() ? deliverBook(caller) : deliverSingly();
    }

    private Outcome deliverSingly() {
        List<Word> words = Stream.concat(stored.sealed().stream(), stored.planned().resends().stream())
                .toList();
        auction.sender.send(words, progress, patience);
        CompletableFuture<Reading> read = startRead();
        // An answer shows that validators are there, and then a true word is worth the wait.
        boolean answered = auction.look(
                _ -> words.isEmpty() || words.stream().anyMatch(word -> word.isProven() || word.against.isPresent()));
        Reading reading = answered ? Survey.awaitOnAnyLine(read, patience) : Survey.await(read, Survey.BRIEF);
        Optional<String> doubt = reading.doubt();
        Set<String> lots = lots();
        Outcome outcome = judge(reading, doubt, stored.sealed(), Optional.empty());
        // Another thread's later word may be on its way. Its receipt settles this one too.
        for (int left = ROUNDS;
                left > 0 && doubt.isEmpty() && outcome.conclusion() == Outcome.Conclusion.UNCONFIRMED;
                left--) {
            if (!auction.sender.awaitOthers(word -> lots.contains(word.id.lot()) && !words.contains(word), patience)) {
                left = 0;
            }
            outcome = judge(reading, doubt, stored.sealed(), Optional.empty());
        }
        return outcome;
    }

    private Outcome deliverBook(Caller caller) {
        Optional<Committing.Sent> sent = stored.commit()
                .map(it -> new Committing(auction, stored.sealed(), progress, patience).send(it, caller));
        CompletableFuture<Reading> read = startRead();
        Reading reading = Survey.awaitOnAnyLine(read, patience);
        Optional<String> doubt = sent.flatMap(it -> auction.look(it::doubt))
                .or(() -> reading.doubt().map(why -> "the book could not be read back, since " + why));
        boolean wasCutOff = sent.filter(Committing.Sent::wasCutOff).isPresent();
        return judge(reading, doubt, wasCutOff ? stored.sealed() : List.of(), sent.map(Committing.Sent::slot));
    }

    /** A request that did not wait for the folder to catch up does not wait for that now. */
    private CompletableFuture<Reading> startRead() {
        return stored.timing().read()
                ? auction.survey.start(Depth.WHOLE)
                : auction.survey.startAround(
                        stored.planned().together() ? Set.of() : lots(),
                        stored.timing().revision());
    }

    private Set<String> lots() {
        return stored.planned().steps().stream().map(Plan.Step::lot).collect(Collectors.toSet());
    }

    /** @param words those that the rows are judged by. The rows of a book go by what stands */
    private Outcome judge(Reading reading, Optional<String> doubt, List<Word> words, Optional<Digest> commit) {
        auction.sender.collect();
        List<String> unwritten = auction.trader.stores.flush();
        boolean isBook = stored.planned().together();
        return auction.look(view -> {
            Verdicts verdicts = new Verdicts(
                    request,
                    stored.planned(),
                    words,
                    view,
                    doubt,
                    auction.trader.client.clock().strays());
            List<String> notes =
                    Stream.concat(unwritten.stream(), verdicts.notes()).toList();
            Caveats caveats =
                    auction.caveats(view, reading, verdicts.alerts(), notes).orInDoubt(doubt.filter(_ -> isBook));
            return new Outcome(view.auction(), verdicts.rows(), caveats, commit);
        });
    }
}
