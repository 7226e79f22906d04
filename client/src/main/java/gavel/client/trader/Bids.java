package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.OwnBid.State;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.file.Evidence;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One account's bids in one auction, from whichever machine, with those that wait in its cancelled listings. Every entry is
 * on disk before it is sent, and every method is safe to repeat, after a crash too. Thread-safe.
 */
public final class Bids {
    /** Evidence of a bid. It has a doubt if no quorum could say that the bid has no later change. */
    public record Proof(Evidence evidence, Optional<String> doubt) {}

    private final OwnAuction auction;
    private final Trader trader;

    private final boolean listsHistory;

    Bids(OwnAuction auction) {
        this(auction, true);
    }

    private Bids(OwnAuction auction, boolean listsHistory) {
        this.auction = auction;
        this.trader = auction.trader;
        this.listsHistory = listsHistory;
    }

    /** The same, but its statements may leave out the rows of large earlier books, which then take no memory. */
    public Bids recent() {
        return new Bids(auction, false);
    }

    /** Reads, and makes every check that {@link #send} would. It reports mistakes and slips, and seals nothing. */
    public Plan plan(Request request, Consent consent) {
        return auction.history.keptDuring(new Command(auction, request, consent)::plan);
    }

    /**
     * Reads, plans, stores, sends and reads again. If it throws, nothing was stored or sent: {@link NothingSent} for
     * mistakes and slips, {@link NotSent} without a quorum, another ClusterException if the auction has ended, and
     * UncheckedIOException for the disk.
     */
    public Outcome send(Request request, Consent consent, Progress progress) {
        return send(request, consent, progress, Futures.PATIENCE);
    }

    /** The same, but it tries only so long for a quorum, and stops waiting for receipts once none has come for so long. Sending goes on behind it. */
    public Outcome send(Request request, Consent consent, Progress progress, Duration patience) {
        try (Arrival arrival = trader.arrive()) {
            return NotSent.retrying(patience, () -> send(request, consent, progress, patience, () -> arrival));
        }
    }

    /** The same for a request that another program has given. It makes one try, so that the caller decides how long to wait. */
    public Outcome send(Request request, Consent consent, Progress progress, Caller caller) {
        return send(request, consent, progress, Futures.PATIENCE, caller);
    }

    private Outcome send(Request request, Consent consent, Progress progress, Duration patience, Caller caller) {
        boolean isBook = request.isABook() && trader.booksUnderWay.add(auction.id);
        try {
            return auction.history.keptDuring(
                    () -> new Command(auction, request, consent).send(caller, progress, patience));
        } finally {
            if (isBook) {
                trader.booksUnderWay.remove(auction.id);
            }
            var _ = auction.history.letGoSoon();
        }
    }

    /** Spares the next process the account's history, if that has grown long. It is done in the background too, which an exit would cut off. */
    public void tidy() {
        var _ = auction.history.letGoSoon().join();
    }

    /**
     * A direct instruction: it sets and withdraws lines whatever they hold, in one request and with no read. It does not block, and any
     * number may be on their way. Of two for one line, the one that was given later stands. Funds and slips are judged by the folder.
     * It fails as {@link #send} throws, and then nothing was stored or sent.
     */
    public CompletableFuture<Saved> put(List<Put> rows, Consent consent) {
        return put(new Request.Puts(List.copyOf(rows)), consent);
    }

    /** The same for a whole book, as {@link #set} takes it. Its rows take one round trip, and its commit another. */
    public CompletableFuture<Saved> putBook(List<Wish> book, Consent consent) {
        return put(new Request.Book(List.copyOf(book)), consent);
    }

    /** Either of them. */
    public CompletableFuture<Saved> put(Request request, Consent consent) {
        return auction.direct.give(request, consent, Futures.PATIENCE);
    }

    /** The same for another program's request. It makes one try, so that the caller decides how long to wait. */
    public CompletableFuture<Saved> put(Request request, Consent consent, Caller caller) {
        return auction.direct.give(request, consent, caller, Duration.ZERO);
    }

    /** What the trader has to put right, as far as the folder knows: a cancellation, a bar or overspending. It asks nothing. */
    public List<String> alerts() {
        return Stream.concat(
                        auction.survey.last().refusal().map(ClusterException::getMessage).stream(),
                        auction.look(auction::alerts).stream())
                .toList();
    }

    public Outcome place(List<Wish> wishes, Consent consent, Progress progress) {
        return send(new Request.Place(wishes), consent, progress);
    }

    /** Allows no slip but, with {@code anyAmount}, an amount outside its lot's range. */
    public Outcome place(List<Wish> wishes, boolean anyAmount, Progress progress) {
        return place(wishes, new Consent(anyAmount, false), progress);
    }

    /**
     * Makes the account's bids equal to the book, all or nothing. It also throws {@link BookNotSet} if the book could not be
     * committed. The bids are then as they were, and nothing sends it later.
     */
    public Outcome set(List<Wish> book, Consent consent, Progress progress) {
        return send(new Request.Book(book), consent, progress);
    }

    /** Replaces the bid with this reference or lot, and returns the new one. */
    public OwnBid replace(String which, Money amount, Optional<Money> deposit, boolean anyAmount) {
        Consent consent = new Consent(anyAmount, false);
        return replace(List.of(new Repricing(BidName.of(which), amount, deposit)), consent, Progress.NONE)
                .bids()
                .getFirst();
    }

    public Outcome replace(List<Repricing> repricings, Consent consent, Progress progress) {
        return send(new Request.Replace(repricings), consent, progress);
    }

    public Outcome withdraw(List<BidName> names, Progress progress) {
        return send(new Request.Withdraw(names), Consent.NONE, progress);
    }

    /** Withdraws a bid, or all on a lot, and returns the first. It throws unless that is confirmed, and also if there was none. */
    public OwnBid withdraw(String which) {
        Outcome outcome = withdraw(List.of(BidName.of(which)), Progress.NONE);
        for (Outcome.Row row : outcome.rows()) {
            if (row.why().isPresent()) {
                throw new ClusterException(
                        row.verdict() != Verdict.UNCONFIRMED,
                        "the withdrawal is not confirmed: " + row.why().get());
            }
        }
        return outcome.bids().stream()
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there was no bid to withdraw on "
                        + outcome.rows().getFirst().step().lot()));
    }

    /** Reads the cluster and sends nothing. Without a quorum it gives what the folder has, with a doubt. */
    public Statement statement(Progress progress) {
        return statement(read(progress));
    }

    /** What the folder has, without the cluster. Its doubt is that of this process's last read. */
    public Statement storedStatement() {
        recall();
        return statement(auction.survey.last());
    }

    public List<OwnBid> stored() {
        return recent().storedStatement().bids();
    }

    /** The bids of a {@link #statement}. It throws if that has a doubt. */
    public List<OwnBid> refresh(Progress progress) {
        Survey.Reading reading = recent().read(progress);
        Statement statement = statement(reading);
        reading.shortfall().ifPresent(shortfall -> {
            throw shortfall;
        });
        return statement.bids();
    }

    /** Whether {@link #resend} has anything to do. It asks nothing. */
    public boolean hasUnfinished() {
        return !auction.info().hasEnded() && !auction.look(Bids::unfinished).isEmpty();
    }

    /**
     * Sends this folder's last words that have no receipt, as they were sealed, but not those on their way already. So each keeps
     * its date, and overrides nothing said since. Once bidding has closed, it only asks.
     */
    public void resend(Progress progress) {
        if (hasUnfinished() && auction.info().stage() == Stage.OPEN) {
            auction.sender.send(auction.store.write(() -> unfinished(auction.view())), progress, Futures.PATIENCE);
        }
        if (hasUnfinished()) {
            var _ = recent().read(progress);
        }
        var _ = trader.stores.flush();
    }

    /** The receipt of a bid's latest change, or the proof of its row if that was lost. A slot names its own. */
    public Proof evidence(String which) {
        Optional<Evidence> bySlot =
                auction.look(view -> new Proofs(view).bySlot(which).flatMap(Word::evidence));
        if (bySlot.isPresent()) {
            return new Proof(bySlot.get(), Optional.empty());
        }
        Survey.Reading reading = read(Progress.NONE);
        var _ = trader.stores.flush();
        return auction.look(view -> new Proofs(view).of(which, reading));
    }

    /** The lots' names, from the folder if it has them. */
    public List<String> lots() {
        return listing().lots().stream().map(Listing.Lot::name).toList();
    }

    /** From the folder if it has it. */
    public Listing listing() {
        return new ListingRead(trader, auction.info()).terms().listing();
    }

    /** Has the folder {@link Trader#watch kept current}, and returns at once. It is optional, and any trouble shows with the next request. */
    public void getReady() {
        trader.keepCurrent();
    }

    /** Starts the first read of a trader that will be given one request and no other. That may not need all that a folder far behind lacks. */
    public void getReadyForOne() {
        if (trader.ahead.get().filter(it -> it.shown().hasAllOf(auction.id)).isPresent()) {
            var _ = CompletableFuture.runAsync(auction::terms, Thread::startVirtualThread);
            return;
        }
        var _ = auction.survey.start(Survey.Depth.PAGE).thenRunAsync(trader.stores::flush, Thread::startVirtualThread);
    }

    private static List<Word> unfinished(View view) {
        return view.present().unproven().stream()
                .filter(word -> word.isOwn() && view.line(word.id).awaits(word))
                .toList();
    }

    /** Any key reads a public row, so it is asked for even if the entries could not be. */
    private Survey.Reading read(Progress progress) {
        recall();
        if (auction.look(view -> view.present().lastRead().isEmpty())) {
            // A new machine has every receipt to fetch, and a shared read tells nobody how far it is.
            var _ = new ListingRead(trader, auction.info()).read(Survey.Depth.WHOLE, progress);
        }
        Survey.Reading reading = Survey.await(auction.survey.start(Survey.Depth.WHOLE));
        if (auction.info().stage() == Stage.SETTLED) {
            try {
                new ListingRead(trader, auction.info()).lookUpRows(progress);
            } catch (ClusterException e) {
                return new Survey.Reading(
                        reading.shortfall().or(() -> Optional.of(e)), false, reading.unseen(), reading.hidesExposure());
            }
        }
        return reading;
    }

    private void recall() {
        if (listsHistory) {
            auction.history.keep();
            var _ = auction.recall();
        }
    }

    private Statement statement(Survey.Reading reading) {
        auction.sender.collect();
        auction.history.letGo();
        List<String> notes = new ArrayList<>(trader.stores.flush());

        if (auction.look(view -> view.present().skipping().below() > 0)) {
            notes.add(
                    "the rows of earlier books were not read, so an unchanged row may rank earlier in a tie than its stamp says");
        }
        // A revocation or a suspension may have put the bids out, and validators no longer tell this key.
        boolean barred = reading.refusal().isPresent() && !auction.info().hasEnded();
        return auction.look(view -> {
            Set<String> awaitingACommit =
                    view.lotsAwaitingACommit(Word::isOwn, _ -> true).collect(Collectors.toSet());
            Set<VerifyingKey> voidKeys = barred ? auction.survey.barred() : Set.of();
            Predicate<OwnBid> isVoid = bid -> !voidKeys.isEmpty()
                    && view.present()
                            .in(bid.slot())
                            .filter(word -> voidKeys.contains(word.entry.key(0)))
                            .isPresent();
            List<OwnBid> bids = Stream.concat(
                            view.bids().stream()
                                    .map(bid -> bid.answering(
                                            "",
                                            bid.state() == State.ACKNOWLEDGED
                                                    && (barred || awaitingACommit.contains(bid.lot()))))
                                    .map(bid -> isVoid.test(bid) ? bid.barred() : bid),
                            auction.stores(view)
                                    .flatMap(store -> store.outageEntries().unsent()))
                    .toList();
            Caveats caveats = auction.caveats(view, reading, outageAlerts(view), notes)
                    .orInDoubt(pendingBook(view))
                    .orInDoubt(unshownWithdrawal(view, bids));
            return new Statement(
                    view.auction(), bids, view.earlier(), auction.exposure(view).filter(_ -> !barred), caveats);
        });
    }

    private List<String> outageAlerts(View view) {
        return view.isOpen()
                ? auction.store
                        .outageEntries()
                        .alerts(slot -> view.present()
                                .in(slot)
                                .filter(word -> stands(view, word))
                                .isPresent())
                : List.of();
    }

    /** Whether the word's line says the same, and no other has a bid that it is meant to end. */
    private static boolean stands(View view, Word word) {
        Stream<LineView> reached = view.on(word.id.lot()).stream()
                .filter(line -> line.id().equals(word.id)
                        || word.sweeps()
                        || (word.isWithdrawal()
                                && word.mark != Entries.NO_MARK
                                && line.top()
                                        .filter(top -> top.mark == word.mark)
                                        .isPresent()));
        return word.isWithdrawal()
                ? reached.noneMatch(LineView::isWanted)
                : view.line(word.id).top().filter(word::saysTheSame).isPresent();
    }

    private Optional<String> pendingBook(View view) {
        if (trader.booksUnderWay.contains(auction.id)) {
            return Optional.of("a book is being set");
        }
        return Optional.of("a book from this folder may yet count: set a book to settle that")
                .filter(_ -> view.pendingBooks().anyMatch(row -> row.isOwn() && !row.isInAPart())
                        || view.lotsAwaitingACommit(Word::isOwn, _ -> true)
                                .findAny()
                                .isPresent());
    }

    /** The bid that such a one is to end may be on its way from another machine. */
    private static Optional<String> unshownWithdrawal(View view, List<OwnBid> bids) {
        Set<Digest> shown = bids.stream()
                .flatMap(bid -> bid.change().stream())
                .map(OwnBid.Change::slot)
                .collect(Collectors.toSet());
        return unfinished(view).stream()
                .filter(word -> word.isWithdrawal()
                        && !shown.contains(word.slot)
                        && !(word.isByMark() && wasGivenAgain(view, word))
                        && !view.auction().hasEnded())
                .findFirst()
                .map(word ->
                        "your withdrawal on %s is unconfirmed, so it may not end a bid that is on its way: give it again if you still mean it"
                                .formatted(word.id.lot()));
    }

    /** Only earlier releases withdrew by mark, so the repeat of that is a book, or a withdrawal of the lot or of the bid's line. */
    private static boolean wasGivenAgain(View view, Word byMark) {
        String lot = byMark.id.lot();
        Stream<Word> ofItsBid = view.on(lot).stream()
                .flatMap(line -> line.all().stream())
                .filter(word -> word.isWithdrawal() && (word.id.equals(byMark.id) || word.mark == byMark.mark));
        return Stream.concat(view.sweeps(lot).stream(), ofItsBid)
                .anyMatch(word -> word.isProven() && view.order().compare(word, byMark) > 0);
    }
}
