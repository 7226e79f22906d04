package gavel.cli;

import gavel.client.clock.Times;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.node.net.SocketWatcher;
import gavel.node.port.Incoming;
import gavel.protocol.Edition;
import gavel.protocol.api.Answers;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Reason;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.AuctionKeys;
import gavel.rehearsal.lies.ForwardingHost;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.netty.channel.Channel;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Faults between a test's traders and its validators, and the validators' clocks. Only a lost read makes a test wait. */
final class Weather implements SocketWatcher {
    /** The newest that the validators know. Set it before they start. */
    Edition rules = Edition.NEWEST;

    enum Fault {
        /** Entries stay on their way until the test delivers them. The sender gives up at once, as it would in the end. */
        HELD,
        /** A book's members are spared the other faults, which meet its commit. */
        COMMIT,
        /** Validators neither list the account's entries nor tell the time. */
        UNREAD,
        /** They tell the time, and do not list the account's entries. */
        UNLISTED,
        /** The same until an entry reaches them. Then two of the four do. */
        HALF_READ,
        /** The same, but then all do. */
        LATE_READ,
        /** They list them only until an entry reaches them. */
        NO_READ_BACK,
        /** A read of the account's entries is lost on its way, so its sender waits. */
        LOST_READ,
        /** They answer nothing, and entries are held. */
        OUTAGE,
        /** They do not list the auctions until the command has given up its first try. */
        BRIEF,
        /** They refuse entries as too late, as a shard does that has its cut while another shard holds up the close. */
        TOO_LATE,
        /** They refuse entries as cut off by a cancellation. */
        CUT_OFF,
        /** They turn entries away for the allowance. */
        PAST_ALLOWANCE,
        /** They have room only for a commit. */
        FULL,
        /** Asked for a receipt, they fail. */
        NO_LOOKUPS,
        /** Asked for the log's height, they fail. */
        NO_HEIGHT,
        /** Only two of the four answer a question about an auction that names its id. */
        FEW_CONFIRM,
        /** They answer everything, and say that they hear no quorum. */
        STALE,
        /** As many as may lie give a time a year ahead, list no true entry, and list those that were held. */
        LIAR_AHEAD,
        /** The same with a time a year behind. */
        LIAR_BEHIND
    }

    /** An entry on its way to an auction. */
    record Held(Digest auction, Entries entry) {}

    private static final Pattern ENTRIES = Pattern.compile("/v1/auctions/(\\w+)/entries.*");
    private static final Pattern READ = Pattern.compile("/v1/auctions/(\\w+)/account-entries.*");
    private static final int LIAR = 1;

    /** A roll gives the auctions, the time and the entries at once, so it would get round any of these. */
    private static final Set<Fault> SPOILING_ROLLS = Set.of(
            Fault.STALE,
            Fault.BRIEF,
            Fault.UNREAD,
            Fault.UNLISTED,
            Fault.LOST_READ,
            Fault.LATE_READ,
            Fault.NO_READ_BACK,
            Fault.HALF_READ,
            Fault.FEW_CONFIRM,
            Fault.LIAR_AHEAD,
            Fault.LIAR_BEHIND);

    /** How often a validator has been asked for receipts. */
    final AtomicInteger lookUps = new AtomicInteger();

    /** The paths of the requests that have come. */
    final Queue<String> asked = new ConcurrentLinkedQueue<>();

    /** The revisions for which a read has made a search of its own. */
    final Set<String> setsAskedFor = ConcurrentHashMap.newKeySet();

    private final Queue<Channel> connections = new ConcurrentLinkedQueue<>();
    private volatile Set<Fault> faults = Set.of();
    private volatile Runnable beforeEntries = () -> {};
    private final Set<Held> everHeld = ConcurrentHashMap.newKeySet();
    private final Set<Host> proposers = ConcurrentHashMap.newKeySet();
    private volatile CountDownLatch apart = new CountDownLatch(0);
    private volatile boolean hasEntry;
    private volatile boolean hasCommitted;
    private volatile boolean hasRetried;
    private volatile Thread trader = Thread.currentThread();
    private volatile Duration ahead = Duration.ZERO;
    private volatile Optional<Consumer<List<Held>>> holder = Optional.empty();

    @Override
    public void opened(Channel channel, Optional<Peer> dialled) {
        if (dialled.isEmpty() && holdsEntries()) {
            connections.add(channel);
        }
    }

    boolean lets(int validator, Incoming request) {
        Optional<Consumer<List<Held>>> work = holder;
        String address = request.address();
        asked.add(address);
        if (address.contains("&set=")) {
            setsAskedFor.add(address.replaceAll(".*&set=([0-9]+).*", "$1"));
        }
        if (address.contains("/receipts")) {
            lookUps.incrementAndGet();
        }
        Matcher entries = ENTRIES.matcher(address);
        if (entries.matches() && (!faults.contains(Fault.COMMIT) || isCommitting())) {
            beforeEntries.run();
            hasEntry = true;
            if (faults.contains(Fault.TOO_LATE) || faults.contains(Fault.CUT_OFF)) {
                refuse(faults.contains(Fault.CUT_OFF) ? Reason.CANCELLED : Reason.CLOSED, request);
                return false;
            }
            if (faults.contains(Fault.PAST_ALLOWANCE)) {
                refuse(Reason.TOO_MANY_BIDS, request);
                return false;
            }
            if (faults.contains(Fault.FULL) && !isCommitting()) {
                refuse(Reason.NO_ROOM, request);
                return false;
            }
            if (holdsEntries()) {
                hold(Digest.fromHex(entries.group(1)), request);
                return false;
            }
        }
        Matcher read = READ.matcher(address);
        if (read.matches() && faults.contains(Fault.LOST_READ)) {
            return false;
        }
        boolean early = faults.contains(Fault.LIAR_AHEAD);
        if (validator == LIAR && read.matches() && (early || faults.contains(Fault.LIAR_BEHIND))) {
            lie(Digest.fromHex(read.group(1)), now().plus(Duration.ofDays(early ? 365 : -365)), request);
            return false;
        }
        if ((address.startsWith(Urls.ROLL) && !Collections.disjoint(faults, SPOILING_ROLLS))
                || (address.startsWith(Urls.HEIGHT) && faults.contains(Fault.NO_HEIGHT))) {
            fail(request);
            return false;
        }
        if (faults.contains(Fault.STALE)) {
            request.markWithoutQuorum();
        }
        boolean unlisted = faults.contains(Fault.UNLISTED)
                || (faults.contains(Fault.LATE_READ) && !hasEntry)
                || (faults.contains(Fault.NO_READ_BACK) && hasEntry)
                || (faults.contains(Fault.HALF_READ) && !(hasEntry && validator <= 2));
        boolean fails = (faults.contains(Fault.OUTAGE) && !address.startsWith("/v1/connection"))
                || (faults.contains(Fault.BRIEF) && address.matches(Urls.AUCTIONS + "([?].*)?") && !isRetrying())
                || (faults.contains(Fault.UNREAD) && address.matches(".*/(account-entries|status).*"))
                || (unlisted && read.matches())
                || (faults.contains(Fault.FEW_CONFIRM)
                        && validator > 2
                        && address.matches("/v1/auctions/\\w{64}(\\?.*)?"))
                || (faults.contains(Fault.NO_LOOKUPS) && address.contains("/receipts"));
        if (fails && !faults.contains(Fault.BRIEF) && isRetrying()) {
            // It gives up now, as it would in the end.
            interrupt(work);
        }
        if (fails) {
            fail(request);
        }
        return !fails;
    }

    Host clock(Host real) {
        return new ForwardingHost(real) {
            @Override
            public Edition newestRules() {
                return rules;
            }

            @Override
            public long wallNs() {
                return host.wallNs() + ahead.toNanos();
            }

            @Override
            public void send(List<Peer> to, Message message) {
                if (apart.getCount() == 0 || !(message instanceof LaneMessage.Tick tick)) {
                    host.send(to, message);
                    return;
                }
                if (tick.batch().isPresent() && proposers.add(this)) {
                    apart.countDown();
                }
                host.after(Duration.ofMillis(10), () -> send(to, message));
            }
        };
    }

    /** Sets the validators' clocks so far ahead of the machine's. */
    void advanceClocks(Duration time) {
        ahead = time;
    }

    /** By the validators' clocks. */
    Instant now() {
        return Instant.now().plus(ahead);
    }

    /** The validators' clocks jump to the close as the work's first entry reaches one of them. */
    <T> T closingAt(Instant close, Supplier<T> work) {
        Duration then = Instant.now().until(close);
        return beforeEachEntry(() -> advanceClocks(then), work);
    }

    /** The event happens on a validator's thread, whenever one of the work's entries reaches it. */
    <T> T beforeEachEntry(Runnable event, Supplier<T> work) {
        beforeEntries = event;
        try {
            return work.get();
        } finally {
            beforeEntries = () -> {};
        }
    }

    /** Validators hear nothing of each other's batches until so many have each taken entries. */
    void keepApart(int validators) {
        proposers.clear();
        apart = new CountDownLatch(validators);
    }

    <T> T with(Fault fault, Supplier<T> work) {
        return with(Set.of(fault), _ -> {}, work);
    }

    /** @param held takes the entries that are held, on another thread */
    <T> T with(Set<Fault> wanted, Consumer<List<Held>> held, Supplier<T> work) {
        Thread sender = Thread.currentThread();
        trader = sender;
        hasCommitted = false;
        hasRetried = false;
        setHolder(Optional.of(held.andThen(_ -> sender.interrupt())));
        hasEntry = false;
        faults = wanted;
        try {
            return work.get();
        } finally {
            setHolder(Optional.empty());
            var _ = Thread.interrupted();
            // A request that is still on its way would otherwise get through once the fault has ended.
            connections.forEach(channel -> channel.close().syncUninterruptibly());
            connections.clear();
            faults = Set.of();
        }
    }

    /** A body can be read only once, and a member's must reach the validator. So this looks at what the trader is waiting for. */
    private boolean isCommitting() {
        if (traderIsIn("sendCommit")) {
            hasCommitted = true;
        }
        return hasCommitted;
    }

    private boolean isRetrying() {
        if (traderIsIn("tryAgain")) {
            hasRetried = true;
        }
        return hasRetried;
    }

    private boolean traderIsIn(String method) {
        return Stream.of(trader.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(method));
    }

    private boolean holdsEntries() {
        return faults.contains(Fault.HELD) || faults.contains(Fault.OUTAGE);
    }

    private synchronized void setHolder(Optional<Consumer<List<Held>>> next) {
        holder = next;
    }

    /** A request that is judged late must not interrupt the next work. */
    private synchronized void interrupt(Optional<Consumer<List<Held>>> work) {
        if (holder.equals(work)) {
            tellHolder(List.of());
        }
    }

    private synchronized void tellHolder(List<Held> held) {
        holder.ifPresent(it -> it.accept(held));
    }

    private void hold(Digest auction, Incoming request) {
        readBody(request, body -> {
            Entries entries = new Entries(body);
            List<Held> held = IntStream.range(0, entries.count())
                    .filter(i -> entries.isCommit(i) || !faults.contains(Fault.COMMIT))
                    .mapToObj(i -> new Held(auction, entries.only(i)))
                    .toList();
            everHeld.addAll(held);
            if (!held.isEmpty()) {
                tellHolder(held);
            }
            fail(request);
        });
    }

    private void lie(Digest auction, Instant time, Incoming request) {
        readBody(request, body -> {
            AuctionKeys keys =
                    new AuctionKeys(Wire.decode(EntryQuestion.class, body).key(), List.of(), false);
            Entries shown = Entries.concat(everHeld.stream()
                    .filter(held -> held.auction().equals(auction))
                    .map(Held::entry)
                    .toList());
            request.reply(Wire.encode(new Replies.OwnEntries(Times.toNs(time), true, keys, new byte[0], shown, false)));
        });
    }

    private static void refuse(Reason reason, Incoming request) {
        readBody(request, body -> {
            List<Answers.Answer> answers =
                    Collections.nCopies(new Entries(body).count(), new Answers.Refused(reason, 0));
            request.reply(Wire.encode(new Answers(List.of(), answers)));
        });
    }

    private static void readBody(Incoming request, Consumer<byte[]> then) {
        request.readBody(new Incoming.BodyReader() {
            private final ByteArrayOutputStream body = new ByteArrayOutputStream();

            @Override
            public void add(byte[] part) {
                body.writeBytes(part);
            }

            @Override
            public void end() {
                then.accept(body.toByteArray());
            }

            @Override
            public void abandon() {}
        });
    }

    private static void fail(Incoming request) {
        request.fail(500, "out of order", new byte[0]);
    }
}
