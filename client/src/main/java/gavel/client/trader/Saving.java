package gavel.client.trader;

import gavel.client.Futures;
import gavel.client.clock.CarriedTime;
import gavel.client.clock.Moment;
import gavel.client.trader.Saved.Verdict;
import gavel.protocol.api.Reason;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The second half of a {@link Direct} instruction: it sends what is stored, and says what the receipts show. */
final class Saving {
    /** How far a date may lie before its receipt's clocks, beyond the time that the instruction waited. */
    private static final Duration BEHIND = Duration.ofSeconds(2);

    /** A large instruction gets so much longer for each row. */
    private static final Duration ROW = Duration.ofMillis(1);

    private static final String MISDATED =
            "it has a receipt, but its date is too early to be sure that it overrides what another machine gave before it: give it again";

    private static final String CUT_OFF =
            ". If it is listed again, 'gavel bid again' from this folder takes a single bid or withdrawal for its line's last word";

    private final OwnAuction auction;
    private final Command.Stored stored;
    private final Moment sent = Moment.now();
    private long heardNs;

    Saving(OwnAuction auction, Command.Stored stored) {
        this.auction = auction;
        this.stored = stored;
    }

    Command.Stored stored() {
        return stored;
    }

    List<Word> words() {
        return stored.sealed();
    }

    Duration patience() {
        return Futures.PATIENCE.plus(ROW.multipliedBy(stored.sealed().size()));
    }

    /** Whether the alerts should tell by how much another machine has overspent. Only inside a look. */
    boolean needsARead() {
        return stored.sealed().stream().anyMatch(Saving::mayLackFunds) && !auction.isInTheRush();
    }

    Saved ofRowsAfterARead() {
        var _ = Survey.await(auction.survey.start(Survey.Depth.PAGE), Survey.BRIEF);
        return ofRows();
    }

    /** It waits for nothing. The caller keeps what has been learnt. */
    Saved ofRows() {
        return saved(() -> stored.sealed().stream()
                .map(word ->
                        row(word.id.lot(), word.sweeps() ? "" : word.id.line().toString(), word))
                .toList());
    }

    /** Validators' objection is dropped if one of them may have kept a copy. */
    private static boolean mayLackFunds(Word word) {
        return word.receipt.isEmpty() && word.against.isEmpty();
    }

    /** Throws {@link BookNotSet} for a book that is sure not to count. */
    Saved sendBook(Caller caller) {
        try {
            Optional<Committing.Sent> commit = stored.commit()
                    .map(it ->
                            new Committing(auction, stored.sealed(), Progress.NONE, Futures.PATIENCE).send(it, caller));
            return saved(() -> commit.stream().map(this::row).toList());
        } finally {
            auction.store.keepLearnt();
            auction.trader.booksUnderWay.remove(auction.id);
        }
    }

    private Saved saved(Supplier<List<Saved.Row>> judge) {
        return auction.look(view -> {
            if (auction.history.isDue(view)) {
                var _ = auction.history.letGoSoon();
            }
            return new Saved(
                    judge.get(),
                    stored.timing().dateNs() - CarriedTime.AHEAD.toNanos(),
                    auction.fundsAsOfNs(view),
                    auction.alerts(view));
        });
    }

    private Saved.Row row(Committing.Sent commit) {
        return auction.store
                .words()
                .sets()
                .in(commit.slot())
                .map(word -> row("", "", word))
                .orElseGet(() -> unreceipted("", "", commit.slot(), commit.objection()));
    }

    private Saved.Row row(String lot, String line, Word word) {
        if (word.receipt.isEmpty()) {
            return unreceipted(lot, line, word.slot, word.against);
        }
        Optional<String> why = Optional.of(MISDATED).filter(_ -> isMisdated(word.receipt.get()));
        return new Saved.Row(
                lot, line, word.slot, why.isEmpty() ? Verdict.SAVED : Verdict.UNCONFIRMED, word.receipt, why);
    }

    private Saved.Row unreceipted(String lot, String line, Digest slot, Optional<Reason> against) {
        boolean isFinal = against.filter(Reason::isFinal).isPresent();
        String why = against.map(reason -> (isFinal ? "" : "not taken so far: ") + reason.explanation())
                .map(text -> against.get() == Reason.CANCELLED ? text + CUT_OFF : text)
                .orElse("it has no receipt yet");
        Verdict verdict = against.filter(Reason::isFinal)
                .map(reason -> reason == Reason.CANCELLED ? Verdict.WAITING : Verdict.REFUSED)
                .orElse(Verdict.UNCONFIRMED);
        return new Saved.Row(lot, line, slot, verdict, Optional.empty(), Optional.of(why));
    }

    /** A paused virtual machine's clocks both stand still, so only the receipt can show that. It also gives the next date. */
    private boolean isMisdated(Receipt receipt) {
        long timeNs = receipt.next().certificate().stampNs(auction.trader.client.cluster());
        if (timeNs > heardNs) {
            heardNs = timeNs;
            auction.trader.client.clock().carried().hear(timeNs, sent);
        }
        Duration waited = stored.timing().arrival().given().until(Moment.now());
        return timeNs - stored.timing().dateNs() > BEHIND.plus(waited).toNanos();
    }
}
