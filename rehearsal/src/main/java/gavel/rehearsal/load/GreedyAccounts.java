package gavel.rehearsal.load;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.workload.AccountRow;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One slice's accounts that take all the room they can get. Each sends the same bytes to every validator at once, and
 * heeds no refusal. A bid that nobody took goes again in place of a new one, which a validator cannot tell apart, so that
 * a load host seals only as many as the cluster takes.
 */
public final class GreedyAccounts implements AutoCloseable {
    private static final int REQUEST_ENTRIES = 512;
    private static final int REQUESTS_IN_FLIGHT = 16;
    private static final long ANSWER_WITHIN_S = 10;

    private final Slice slice;
    private final Traders traders;
    private final Network network;
    private final List<Thread> senders = new ArrayList<>();
    private final Set<Digest> acknowledged = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> answers = new ConcurrentHashMap<>();

    /** @param network its own, so that honest bidders' event loops do not wait behind it */
    GreedyAccounts(Slice slice, Traders traders, Network network) {
        this.slice = slice;
        this.traders = traders;
        this.network = network;
    }

    void start(Listing listing, DayClock clock) {
        slice.greedy().forEach(account -> {
            Sender sender = new Sender(account, listing);
            senders.add(Thread.ofPlatform().name("greedy").daemon().start(() -> sender.run(clock)));
        });
    }

    /** The slots that some validator said had a receipt. */
    public Set<Digest> acknowledged() {
        return acknowledged;
    }

    public String summary() {
        return "Greedy accounts got receipts for %,d bids. Their copies were answered: %s."
                .formatted(
                        acknowledged.size(),
                        new TreeMap<>(answers)
                                .entrySet().stream()
                                        .map(count -> "%,d %s".formatted(count.getValue(), count.getKey()))
                                        .collect(Collectors.joining(", ")));
    }

    @Override
    public void close() {
        senders.forEach(Thread::interrupt);
        network.close();
    }

    private final class Sender {
        private final AccountRow row;
        private final Sealer.Bidder bidder;
        private final Bidding bidding;
        private final SecureRandom random = new SecureRandom();
        private final Queue<Entries> untaken = new ConcurrentLinkedQueue<>();
        private final Semaphore requests = new Semaphore(REQUESTS_IN_FLIGHT);
        private long lines;

        Sender(int account, Listing listing) {
            this.row = slice.workload().accounts().get(account);
            this.bidder = traders.bidder(account);
            Client client = network.client(network.cluster().size());
            client.identify(row.name(), bidder.key());
            this.bidding = client.bidding(listing.id(network.cluster()), listing.closeNs(), bidder.shard());
        }

        void run(DayClock clock) {
            try {
                for (int sent = 0; sent < row.greedyBids() && clock.nowMs() < 0; sent += REQUEST_ENTRIES) {
                    clock.sleepUntilMs((long) row.greedyFromMs() * (row.greedyBids() - sent) / row.greedyBids());
                    requests.acquire();
                    send(next(Math.min(REQUEST_ENTRIES, row.greedyBids() - sent)));
                }
            } catch (InterruptedException _) {
                // The day is over.
            }
        }

        /** A cent over its deposit, so that none can win. */
        private Entries next(int count) {
            List<Entries> entries = new ArrayList<>();
            for (Entries again; entries.size() < count && (again = untaken.poll()) != null; ) {
                entries.add(again);
            }
            List<Sealer.Value> values = random.ints(
                            count - entries.size(), 0, slice.workload().lots().size())
                    .mapToObj(lot -> Sealer.Value.bid(
                            bidder,
                            lot,
                            Line.numbered(++lines),
                            Revision.at(Times.nowNs()),
                            Entries.NO_MARK,
                            new Money(1),
                            Money.ZERO))
                    .toList();
            if (!values.isEmpty()) {
                entries.add(bidding.sealer().seal(values, random));
            }
            return Entries.concat(entries);
        }

        private void send(Entries entries) {
            Answers silence = Answers.all(entries.count(), new Answers.Pending());
            List<CompletableFuture<Answers>> replies = IntStream.rangeClosed(
                            1, network.cluster().size())
                    .mapToObj(validator -> bidding.post(validator, entries)
                            .exceptionally(_ -> silence)
                            .completeOnTimeout(silence, ANSWER_WITHIN_S, TimeUnit.SECONDS))
                    .toList();
            var _ = CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                    .thenRun(() -> {
                        note(
                                entries,
                                replies.stream().map(CompletableFuture::join).toList());
                        requests.release();
                    });
        }

        private void note(Entries entries, List<Answers> replies) {
            BitSet taken = new BitSet();
            for (Answers reply : replies) {
                for (int i = 0; i < entries.count(); i++) {
                    taken.set(i, taken.get(i) || reply.answers().get(i) instanceof Answers.Acknowledged);
                }
                reply.answers().stream()
                        .collect(Collectors.groupingBy(GreedyAccounts::word, Collectors.counting()))
                        .forEach((word, count) -> answers.merge(word, count, Long::sum));
            }
            for (int i = 0; i < entries.count(); i++) {
                if (taken.get(i)) {
                    acknowledged.add(entries.slot(bidding.sealer().auction(), bidder.shard(), i));
                } else {
                    untaken.add(entries.only(i));
                }
            }
        }
    }

    private static String word(Answers.Answer answer) {
        return switch (answer) {
            case Answers.Acknowledged _ -> "acknowledged";
            case Answers.Refused refused -> Spellings.of(refused.reason());
            case Answers.Pending _ -> "unknown";
        };
    }
}
