package gavel.rehearsal.load;

import gavel.client.Client;
import gavel.client.Fate;
import gavel.client.FoundEntries;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Sealer;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.record.ReadRow;
import gavel.rehearsal.record.ReadRow.Answer;
import gavel.rehearsal.record.ReadRow.When;
import gavel.rehearsal.workload.AccountRow.Reading;
import gavel.rehearsal.workload.BidRow;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Has some accounts read their entries from a quorum as a row falls due, and again once it has its answer, as a trader's
 * command does. The row does not wait for the first read, because the replay is open loop. An account runs one command
 * at a time, and rows that fall due meanwhile go without reads.
 */
final class Reads implements Replay.Listener {
    /** Far longer than a command would wait, so that the record shows how long a slow read takes. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final class Account {
        final AtomicBoolean inCommand = new AtomicBoolean();

        /** The slots that have had a receipt, until a read finds that they have been shown. */
        final Set<Digest> owed = ConcurrentHashMap.newKeySet();

        /** What its reads have shown. It lacks the bids just sent, so that each read can be held to their receipts. */
        final Set<Digest> shown = new HashSet<>();
    }

    private final Slice slice;
    private final Traders traders;
    private final CommandMachines machines;
    private final IntFunction<Client> clientOfAccount;

    private final CompletableFuture<AuctionInfo> listed;
    private final DayClock clock;
    private final Map<Integer, Account> accounts = new HashMap<>();
    private final ExecutorService commands = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<ReadRow> rows = new ConcurrentLinkedQueue<>();

    Reads(
            Slice slice,
            Traders traders,
            CommandMachines machines,
            IntFunction<Client> clientOfAccount,
            CompletableFuture<AuctionInfo> listed,
            DayClock clock) {
        this.slice = slice;
        this.traders = traders;
        this.machines = machines;
        this.clientOfAccount = clientOfAccount;

        this.listed = listed;
        this.clock = clock;
    }

    @Override
    public void sent(BidRow first, List<Digest> slots, List<CompletableFuture<Fate>> fates) {
        if (slice.account(first).reading() == Reading.NONE) {
            return;
        }
        Account account = accounts.computeIfAbsent(first.account(), _ -> new Account());
        CompletableFuture<?>[] noted = new CompletableFuture<?>[slots.size()];
        for (int i = 0; i < noted.length; i++) {
            Digest slot = slots.get(i);
            noted[i] = fates.get(i).thenAccept(fate -> fate.rank().ifPresent(_ -> account.owed.add(slot)));
        }
        if (account.inCommand.compareAndSet(false, true)) {
            commands.execute(() -> {
                command(first, account, CompletableFuture.allOf(noted));
                account.inCommand.set(false);
            });
        }
    }

    /** Waits for the commands that are still running. */
    List<ReadRow> finish() {
        commands.close();
        return rows.stream()
                .sorted(Comparator.comparingInt(ReadRow::row).thenComparing(ReadRow::when))
                .toList();
    }

    /** A wait for one of the machines counts as part of the first read. */
    private void command(BidRow bid, Account account, CompletableFuture<Void> answered) {
        long beganUs = clock.nowUs();
        Consumer<Client> reads = client -> {
            read(client, bid, account, When.BEFORE, beganUs);
            answered.join();
            read(client, bid, account, When.AFTER, clock.nowUs());
        };
        Consumer<Client> identify = client -> client.identify(
                traders.name(bid.account()), traders.bidder(bid.account()).key());
        if (slice.account(bid).reading() == Reading.PROGRAM) {
            reads.accept(clientOfAccount.apply(bid.account()));
        } else if (!machines.run(PATIENCE, identify.andThen(reads))) {
            for (When when : When.values()) {
                rows.add(new ReadRow(bid.row(), when, beganUs, clock.nowUs(), Answer.TOO_FEW, 0));
            }
        }
    }

    private void read(Client client, BidRow bid, Account account, When when, long sentUs) {
        Sealer.Bidder bidder = traders.bidder(bid.account());
        AuctionInfo auction = listed.join();
        Set<Digest> owed = Set.copyOf(account.owed);
        FoundEntries found = client.reader()
                .entries(auction, traders.name(bid.account()), bidder.key(), List.copyOf(account.shown), PATIENCE)
                .join();
        long answeredUs = clock.nowUs();
        for (int i = 0; i < found.entries().count(); i++) {
            account.shown.add(found.entries().slot(auction.id(), bidder.shard(), i));
        }
        account.owed.removeIf(account.shown::contains);
        int missing = (int)
                owed.stream().filter(slot -> !account.shown.contains(slot)).count();
        Answer answer = found.shortfall().isEmpty() ? Answer.QUORUM : Answer.TOO_FEW;
        rows.add(new ReadRow(bid.row(), when, sentUs, answeredUs, answer, missing));
    }
}
