package gavel.core.bidding;

import gavel.core.book.Book;
import gavel.core.book.BookLock;
import gavel.core.book.DepositCounter;
import gavel.core.book.Walker;
import gavel.core.host.Busy;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.intake.Abreast;
import gavel.core.intake.Admission;
import gavel.core.intake.Bookkeeper;
import gavel.core.intake.Deposits;
import gavel.core.lane.Allowances;
import gavel.core.lane.Checker;
import gavel.core.lane.FirmLanes;
import gavel.core.lane.Held;
import gavel.core.lane.Lane;
import gavel.core.lane.LateIndex;
import gavel.core.lane.Proposer;
import gavel.core.lane.Replica;
import gavel.core.lane.ShardLimits;
import gavel.core.lane.SharedHeap;
import gavel.core.lane.TickInbox;
import gavel.core.lane.Voter;
import gavel.core.lane.Vouchers;
import gavel.core.legacy.EarlierBook;
import gavel.core.legacy.OldDeposits;
import gavel.core.message.BiddingMessage;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.BookBarrier;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Lookups;
import gavel.core.receipt.Pace;
import gavel.core.receipt.Receipts;
import gavel.core.receipt.Sender;
import gavel.core.receipt.SlotIndex;
import gavel.core.repair.CertificateServer;
import gavel.core.repair.Inheritance;
import gavel.core.repair.Repair;
import gavel.core.repair.StalledBatches;
import gavel.core.repair.Tips;
import gavel.core.room.Allotment;
import gavel.core.room.Room;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Promise;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.market.Collateral;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One auction's lanes at one process. It wires the parts together, and routes their messages. */
public final class Lanes {
    private static final int ROUNDS_PER_SWEEP = Timer.SWEEP.inStepsOf(Timer.AUCTION_ROUND);

    private final Self self;
    private final Supplier<Auction> auction;
    private final BooleanSupplier open;
    private final Runnable onCertified;
    private final Replica replica;
    private final Allowances allowances;
    private final Ticks ticks;
    private final TickInbox inbox;
    private final Pace pace;
    private final Receipts receipts;
    private final Repair repair;
    private final Inheritance inheritance;
    private final Supplier<SlotIndex> slots;

    private final Allotment allotment;

    private final Supplier<Book> book;
    private final Walker walker;
    private final BookBarrier barrier;
    private final Deposits deposits;
    private final Vouchers vouchers;
    private final Checker checker;
    private final LateIndex lateIndex;
    private final StalledBatches stalled;
    private final Lookups lookups;
    private final Abreast abreast;
    private final SharedHeap heap;
    private @Nullable OwnLane owner;
    private boolean ended;
    private int rounds;

    /**
     * @param open whether this process may vote now: recovered, not sealed, and before the close by its clock
     * @param committedCents how much of an account's funds in this auction its deposits in all unsettled ones need
     * @param onFirm called when more batches are firm
     * @param onCertified called when there may be more certificates
     */
    public Lanes(
            Self self,
            Supplier<Auction> auction,
            BooleanSupplier open,
            IntToLongFunction committedCents,
            SharedHeap heap,
            Room room,
            Runnable onFirm,
            Runnable onCertified) {
        Listing listing = auction.get().listing();
        Supplier<Bidders> bidders = () -> auction.get().bidders();
        this.self = self;
        this.auction = auction;
        this.open = open;
        this.heap = heap;
        this.onCertified = onCertified;
        this.replica = new Replica(self, auction.get().id(), heap);
        this.allowances = new Allowances(self);
        this.inbox = new TickInbox(self, auction.get(), replica, allowances);
        this.pace = new Pace(self, replica);
        this.receipts = new Receipts(self, replica, pace, listing.closeNs(), this::beforeAskingAcks);
        this.repair = new Repair(self, replica, inbox, this::onFetched);
        this.inheritance = new Inheritance(self, replica, repair);
        long salt = self.host().random().nextLong();
        BookLock lock = new BookLock(self.host());
        PagedRows.Overflow space = self.heapSpace().of(replica.auction(), () -> {
            lock.takeForTheCore();
            return true;
        });
        EntryTable table = new EntryTable(salt, space);
        SlotIndex index = new SlotIndex(table);
        boolean holdsDeposits = listing.market().collateral() == Collateral.DEPOSIT;
        Book lines = auction.get().rules().has(Edition.V6)
                ? new Book(table, holdsDeposits, space)
                : new EarlierBook(table, holdsDeposits, auction.get().rules(), space);
        DepositCounter counter = auction.get().hasLines() ? lines : new OldDeposits(salt);
        this.slots = lock.guard(index);
        this.book = lock.guard(lines);
        this.walker = new Walker(self.host(), lock, lines);
        this.allotment = new Allotment(
                self,
                auction.get().cluster().shards(),
                bidders,
                book,
                committedCents,
                room,
                () -> Proposer.roomLeft(self, replica),
                walker::wake);

        Bookkeeper bookkeeper = new Bookkeeper(self, lock, table, index, counter, allotment, walker);
        this.vouchers = new Vouchers(self, replica);
        this.checker =
                new Checker(self, replica, table, vouchers, listing.closeNs(), () -> ended, bookkeeper::file, onFirm);
        this.lateIndex = new LateIndex(self, replica, open);
        this.stalled = new StalledBatches(self, replica, bookkeeper::hold, bookkeeper::count);
        this.ticks = new Ticks(
                self,
                auction.get(),
                open,
                onCertified,
                replica,
                inbox,
                pace,
                receipts,
                repair,
                vouchers,
                checker,
                stalled);
        this.barrier = new BookBarrier(self, replica, checker, bookkeeper::holdsAhead);
        this.lookups = new Lookups(self, replica, slots, barrier, receipts, checker);
        this.abreast = new Abreast(self, replica.auction());
        this.deposits = new Deposits(self, bidders, replica, lock.guard(counter), allotment, barrier);
    }

    public Replica replica() {
        return replica;
    }

    public FirmLanes firm() {
        return checker;
    }

    public Inheritance inheritance() {
        return inheritance;
    }

    /** Whether the book knows what each account had before this start, with what it sent while this process was down. */
    public boolean isFiled() {
        return inheritance.isFiledIn(checker);
    }

    /** What the close needs to know of the lanes. */
    public Tips tips() {
        return new Tips(self, replica, repair, inbox, auction.get().listing().closeNs());
    }

    public Deposits deposits() {
        return deposits;
    }

    /** Runs {@code then} once the sweeps and commits so far have freed their deposits: the account's, or else everybody's. */
    public void afterWalks(OptionalInt account, Runnable then) {
        walker.afterWalks(
                account.stream()
                        .mapToObj(it -> auction.get().bidders().keys(it).key())
                        .findAny(),
                then);
    }

    /** The room that a validator's lanes take in this auction. */
    public int taken(int owner) {
        return replica.taken(owner);
    }

    public int bids(int owner) {
        return replica.bids(owner);
    }

    /** What all the certified batches take, be they held yet or not. */
    public int certifiedWeight() {
        return replica.certifiedWeight();
    }

    /** The batches that came with entries, certified or not, in that order and less the first {@code skipped}. */
    public List<Held> heldBatches(int skipped) {
        return replica.leaves().batches(skipped);
    }

    /** Only for a process that has finished recovery. */
    public void submit(Entries entries, Sender sender, Consumer<Answers> reply) {
        Optional<Consumer<Answers>> taken =
                open.getAsBoolean() ? Optional.of(reply) : lookups.holdEntries(entries.count(), sender, reply);
        if (taken.isEmpty()) {
            self.host().meter().busy(Busy.LATE_QUEUE, entries.count());
            reply.accept(Answers.all(entries.count(), ClientRequest.refusal(Reason.BUSY)));
            return;
        }
        ClientRequest request = new ClientRequest(entries.count(), sender.connection(), taken.get());
        admission()
                .submit(
                        entries,
                        sender,
                        request.noticing(
                                self.host().monotonicNs(), sender, self.strain().receiptsTakeNs()));
    }

    /** Tells {@code then} whether to submit entries that their client has also sent to {@code owner}, as soon as that shows. */
    public void standBy(int owner, int entries, Consumer<Boolean> then) {
        if (open.getAsBoolean()) {
            ticks.standbys().add(owner, entries, then);
        } else {
            then.accept(false);
        }
    }

    private Admission admission() {
        if (owner == null) {
            Proposer proposer = new Proposer(self, replica);
            owner = new OwnLane(
                    proposer,
                    new Admission(
                            self,
                            auction,
                            replica,
                            proposer,
                            pace,
                            receipts,
                            lookups,
                            slots,
                            allotment,
                            abreast,
                            inheritance,
                            () -> isFiled() && heap.isFiledElsewhere(),
                            open,
                            ticks.ticker()));
            ticks.proposeIn(owner);
        }
        return owner.admission();
    }

    /** Only a question after the close may wait for the cut. Until then anyone could fill the room. */
    public void receipts(List<Digest> slots, Duration wait, Sender sender, Consumer<Answers> reply) {
        lookups.ask(slots, open.getAsBoolean() ? Duration.ZERO : wait, sender, reply);
    }

    /** Answers a peer as it would a client whose entries with these slots came after the close, or else not at all. */
    public void askOfTheCut(int peer, List<Digest> slots, Consumer<Answers> reply) {
        if (ended) {
            lookups.holdEntries(slots.size(), new Sender(-peer, true), reply).ifPresent(held -> {
                ClientRequest request = new ClientRequest(slots.size(), -peer, held);
                for (int i = 0; i < slots.size(); i++) {
                    lookups.askOfTheCut(slots.get(i), request.seat(i));
                }
            });
        }
    }

    /** Charges the sender for a message, or says that it should be dropped. */
    public boolean affords(int sender, BiddingMessage message) {
        return allowances.spend(sender, message);
    }

    /** Takes any message of the lanes but a fetch, which {@code BatchServer} answers even when no lane is in memory. */
    public void onMessage(int sender, LaneMessage message) {
        switch (message) {
            case LaneMessage.Tick tick -> ticks.onTick(sender, tick);
            case LaneMessage.AskVotes ask -> onAskVotes(sender, ask.batches());
            case LaneMessage.AskAcks ask -> {
                ticks.voter().ackAgain(sender, ask.batches());
                ticks.wake();
            }
            case LaneMessage.AskCertificates ask ->
                charge(sender, repair.server().sendFrom(sender, ask.batches()));
            case LaneMessage.Have have -> {
                charge(sender, repair.onHave(sender, have));
                if (open.getAsBoolean()) {
                    stalled.onHave(sender, have);
                }
            }
            case LaneMessage.Certified certified -> onCertified(sender, certified);
            case LaneMessage.Batches batches -> repair.onBatches(sender, batches);
            case LaneMessage.AskTips ask -> barrier.onAsk(sender, ask.question());
            case LaneMessage.TipsAre tips -> barrier.onTips(sender, tips);
            case LaneMessage.Vouch vouch -> vouchers.onVouch(sender, vouch);
            case LaneMessage.Queued queued -> {
                abreast.onQueued(sender, queued);
                if (owner != null) {
                    owner.admission().advance();
                }
            }
            case LaneMessage.Passed passed -> {
                if (self.active() && open.getAsBoolean() && passed.entries().count() <= Limits.ENTRIES) {
                    admission().takeOver(sender, passed.entries());
                }
            }
            case LaneMessage.Fetch _ -> throw new IllegalArgumentException("the store answers a fetch");
        }
    }

    /** Frees the deposits on the lots that the exchange has withdrawn. */
    public void withdraw(List<Integer> lots) {
        if (!lots.isEmpty()) {
            book.get().withdraw(lots);
        }
    }

    /** Bids stop well before this validator's lanes would lose their votes, so withdrawals go on. */
    public void setShared(Map<Integer, Integer> byOwner) {
        replica.setShared(byOwner);
        if (owner != null) {
            owner.admission().setSwamped(replica.unsharedLeft(self.validator()) < ShardLimits.unsharedMargin(self));
        }
    }

    public int unshared(int owner) {
        return replica.unshared(owner);
    }

    /**
     * Checks and files the firm batches while recovery waits, which may be long if there is no quorum. They are in the cut
     * whatever this disk has forgotten.
     */
    public void fileStored() {
        checker.advance();
    }

    /** The slow work beside the ticks. Called about ten times a second once recovery has ended. */
    public void round() {
        ticks.standbys().expire();
        if (owner != null && open.getAsBoolean()) {
            if (owner.proposer().takeTurnToAskForVotes()) {
                repair.askForVotes(owner.proposer().id());
            }

            owner.admission().advance();
        }
        if (open.getAsBoolean()) {
            ticks.goOnDuringASlowSync();
        }
        if (!replica.isCut() && ++rounds % ROUNDS_PER_SWEEP == 0) {
            stalled.sweep();
        }
        if (ended) {
            // Only now, when the close has had its look at the certificates that came.
            replica.prune();
        }
        repair.round();
        checker.tick();
        lateIndex.advance();

        if (replica.isCut()) {
            ticks.wake();
        }
    }

    /** Bidding is over here, by the seal, the cut or a cancellation. More than one of them may say so. */
    public void end(Reason reason) {
        ended = true;
        ticks.end();
        self.host().doze(0, Duration.ZERO);
        replica.end();
        receipts.end(reason == Reason.CANCELLED);
        if (owner != null) {
            owner.admission().advance();
        }
        checker.advance();
    }

    /** How long after the close votes from before it may still come, if any batch here lacks them. */
    public Duration lastVotesWait() {
        inbox.drain();
        boolean lacking = replica.lanes().stream().anyMatch(lane -> lane.looseWeight() > 0);
        return Duration.ofNanos(lacking ? pace.usualNs() / 2 : 0);
    }

    /** Acks the last batches of the report that {@link Tips#report} has just made and saved. */
    public void ackReported() {
        Voter.Decision decision = ticks.voter().decideWithReport();
        self.store().afterSync(() -> ticks.sendAcks(decision));
    }

    /** This shard's cut is in the log. */
    public void cut(Cut cut) {
        if (!replica.isCut()) {
            inbox.drain();
            replica.cut(cut);
            receipts.cut();
            repair.fetchAll();
            checker.advance();
            ticks.wake();
        }
    }

    /** The auction leaves memory. */
    public void stop() {
        repair.stop();
        allotment.stop();
        lookups.stop();
        self.heapSpace().forget(replica.auction());
    }

    private void onAskVotes(int sender, List<Promise> batches) {
        if (!auction.get().hasLines()
                || batches.isEmpty()
                || batches.size() > Lane.WINDOW
                || !batches.stream()
                        .allMatch(it -> it instanceof Promise.Signed
                                && it.batch().lane().owner() == sender)) {
            return;
        }
        inbox.drain();
        inheritance.inherit(sender, batches);
        BatchId lowest = batches.getFirst().batch();
        replica.find(lowest.lane()).ifPresent(lane -> {
            ticks.voter().voteAgain(lane);

            if (lane.height() < lowest.number() - 1) {
                repair.askCertificates(sender, List.of(new LaneMessage.Height(lane.id(), lane.height() + 1)));
            }
        });
        ticks.wake();
    }

    private void onCertified(int sender, LaneMessage.Certified message) {
        if (CertificateServer.isTooLarge(self.cluster(), message.bundle()) || !replica.absorb(message.bundle())) {
            allowances.exhaust(sender);
            return;
        }
        if (message.claimed() && owner != null && !ended) {
            for (BatchCertificate certificate : message.bundle().certificates(self.cluster())) {
                owner.proposer().recordForPeer(sender, certificate);
            }
        }
        onCertified.run();
        ticks.wake();
    }

    private void charge(int peer, int signatures) {
        if (signatures > 0) {
            var _ = allowances.spend(peer, signatures * ShardLimits.SIGNATURE_COST);
        }
    }

    private void onFetched() {
        if (replica.isCut()) {
            checker.advance();
        }
        ticks.wake();
    }

    private void beforeAskingAcks(Held batch) {
        if (!ended && stalled.has(batch)) {
            repair.poolTip(batch.lane());
        }
    }
}
