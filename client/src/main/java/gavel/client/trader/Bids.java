package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.OwnBid.State;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Evidence;
import gavel.protocol.ledger.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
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

    private final boolean listsSweptBooks;

    Bids(OwnAuction auction) {
        this(auction, true);
    }

    private Bids(OwnAuction auction, boolean listsSweptBooks) {
        this.auction = auction;
        this.trader = auction.trader;
        this.listsSweptBooks = listsSweptBooks;
    }

    /** The same, but its statements may leave out the rows of large earlier books, which then take no memory. */
    public Bids recent() {
        return new Bids(auction, false);
    }

    /** Reads, and makes every check that {@link #send} would. It reports mistakes and slips, and seals nothing. */
    public Plan plan(Request request, Consent consent) {
        Command command = new Command(Caller.direct(trader.given()), consent, Progress.NONE, Futures.PATIENCE);
        return auction.sweptBooks.keptDuring(() -> command.plan(auction, request));
    }

    /**
     * Reads, plans, stores, sends and reads again. If it throws, nothing was stored or sent: {@link NothingSent} for
     * mistakes and slips, ClusterException if the auction has closed or a needed read failed, UncheckedIOException for the disk.
     */
    public Outcome send(Request request, Consent consent, Progress progress) {
        return send(request, consent, progress, Futures.PATIENCE);
    }

    /** The same, but it stops waiting for receipts once none has come for so long. Sending goes on behind it. */
    public Outcome send(Request request, Consent consent, Progress progress, Duration patience) {
        return send(new Command(Caller.direct(trader.given()), consent, progress, patience), request);
    }

    /** The same for a request that another program has given. */
    public Outcome send(Request request, Consent consent, Progress progress, Caller caller) {
        return send(new Command(caller, consent, progress, Futures.PATIENCE), request);
    }

    private Outcome send(Command command, Request request) {
        boolean isBook = request instanceof Request.Book && trader.booksUnderWay.add(auction.id);
        try {
            return auction.sweptBooks.keptDuring(() -> command.send(auction, request));
        } finally {
            if (isBook) {
                trader.booksUnderWay.remove(auction.id);
                auction.sweptBooks.letGo();
            }
        }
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

    /** Replaces the bid with this reference, lot or start of a slot, and returns the new one. */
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

    /** Withdraws one bid and returns it. It throws unless that is confirmed, and also if the lot showed no bid. */
    public OwnBid withdraw(String which) {
        Outcome.Row row =
                withdraw(List.of(BidName.of(which)), Progress.NONE).rows().getFirst();
        if (row.why().isPresent()) {
            throw new ClusterException(
                    row.verdict() != Verdict.UNCONFIRMED,
                    "the withdrawal is not confirmed: " + row.why().get());
        }
        return row.bid()
                .orElseThrow(() -> new IllegalArgumentException(
                        "there was no bid to withdraw on " + row.step().lot()));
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

    /** Asks one validator for entries that the folder lacks, and reads a quorum if it has any. Cheap enough for every few seconds. */
    public void glance(int validator) {
        if (new ListingRead(trader, auction.info()).hasNewsAt(validator)) {
            var _ = Survey.await(auction.survey.start());
        }
    }

    /** Whether {@link #resend} has anything to do. It asks nothing. */
    public boolean hasUnfinished() {
        return auction.present().equals(auction)
                && auction.info().stage() != Stage.SETTLED
                && (hasWordsToSend() || hasOwn((line, _) -> line.hasUnsharedChange()));
    }

    /**
     * Sends this folder's last words that have no receipt, but not those on their way already. Each is dated when it was given,
     * so it overrides nothing said since. Once bidding has closed, it only asks. A cancelled listing's changes go to the next.
     */
    public void resend(Progress progress) {
        if (!hasUnfinished()) {
            return;
        }
        switch (auction.info().stage()) {
            case OPEN -> finish(progress);
            case CANCELLED -> followPostponement(progress);
            default -> {
                var _ = recent().statement(progress);
            }
        }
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

    /** Starts the first read, and returns at once. It is optional, and any trouble shows with the next request. */
    public void getReady() {
        var _ = auction.survey.start().thenRunAsync(trader.stores::flush, Thread::startVirtualThread);
    }

    /**
     * The same for a trader that will be given this request and no other, as by one command. If that only withdraws, a folder
     * that is far behind then reads no more than it needs.
     */
    public void getReadyForOnly(CompletableFuture<Request> request) {
        trader.focus.set(auction.id, request);
        getReady();
    }

    /** A waiting bid's replacement is due once another machine has placed the old amount, which only a read shows. */
    private boolean hasWordsToSend() {
        return hasOwn(LineView::awaits) || !auction.undated().isEmpty();
    }

    private void finish(Progress progress) {
        if (!hasWordsToSend()) {
            var _ = recent().read(progress);
        }
        if (hasWordsToSend()) {
            new Command(Caller.direct(trader.given()), Consent.NONE, progress, Futures.PATIENCE).finish(auction);
        }
    }

    private void followPostponement(Progress progress) {
        AuctionInfo latest =
                Futures.await(trader.client.reader().auction(auction.info().name()));
        if (!latest.id().equals(auction.id) && trader.auctions().contains(latest)) {
            trader.bids(latest).resend(progress);
        }
    }

    /** Whether one of this folder's words that have no receipt is such, on its line. */
    private boolean hasOwn(BiPredicate<LineView, Word> such) {
        return auction.look(view -> view.listings().stream()
                .flatMap(words -> words.unproven().stream())
                .anyMatch(word -> word.isOwn() && such.test(view.line(word.id), word)));
    }

    /** Any key reads a public row, so it is asked for even if the entries could not be. */
    private Survey.Reading read(Progress progress) {
        recall();
        if (auction.look(view -> view.present().lastRead().isEmpty())) {
            // A new machine has every receipt to fetch, and a shared read tells nobody how far it is.
            var _ = new ListingRead(trader, auction.info()).read(progress);
        }
        Survey.Reading reading = Survey.await(auction.survey.start());
        if (auction.info().stage() == Stage.SETTLED) {
            try {
                new ListingRead(trader, auction.info()).lookUpRows(progress);
            } catch (ClusterException e) {
                return new Survey.Reading(
                        reading.shortfall().or(() -> Optional.of(e)), reading.unseen(), reading.hidesExposure());
            }
        }
        return reading;
    }

    private void recall() {
        if (listsSweptBooks) {
            auction.sweptBooks.keep();
            var _ = auction.recall();
        }
    }

    private Statement statement(Survey.Reading reading) {
        auction.sender.collect();
        auction.sweptBooks.letGo();
        List<String> notes = new ArrayList<>(trader.stores.flush());
        notes.addAll(auction.look(view -> new Unfinished(view).notes().toList()));
        if (auction.look(view -> view.present().skipping().below() > 0)) {
            notes.add(
                    "the rows of earlier books were not read, so an unchanged row may rank earlier in a tie than its stamp says");
        }
        // A revocation or a suspension may have put the bids out, and validators no longer tell this key.
        boolean barred = reading.refusal().isPresent() && !auction.info().hasEnded();
        return auction.look(view -> new Statement(
                view.auction(),
                view.bids().stream()
                        .map(bid -> bid.answering("", barred && bid.state() == State.ACKNOWLEDGED))
                        .toList(),
                view.earlier(),
                auction.exposure(view),
                auction.caveats(view, reading, warnings(view), notes).orInDoubt(pendingBook(view))));
    }

    private static List<String> warnings(View view) {
        return Stream.concat(new Unordered(view).warnings().stream(), new Unfinished(view).alerts())
                .toList();
    }

    private Optional<String> pendingBook(View view) {
        if (trader.booksUnderWay.contains(auction.id)) {
            return Optional.of("a book is being set");
        }
        return Optional.of("a book from this folder may yet count: set a book to settle that")
                .filter(_ -> view.lotsAwaitingACommit(Word::isOwn, _ -> true)
                        .findAny()
                        .isPresent());
    }
}
