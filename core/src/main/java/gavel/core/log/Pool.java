package gavel.core.log;

import gavel.core.host.Backoff;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.HandoverProof;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Body;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The verified commands that wait for a block, and their way to the leader. A command goes to the leader at once. If
 * it is still waiting a moment later it goes to everyone, so that a leader who ignores it is deposed. A process of
 * another shard goes through its own validator's process in the first, and then through the others in turn.
 *
 * <p>Every process of a shard has its own copy of that shard's cut and hold. So only a few of another shard's go to the
 * leader at once, and copies that have to wait are only {@link Offers offered}. So is a large one, from the start.
 *
 * <p>It is bounded: the ledger wants few commands of each unsettled auction, and orders have a limit, past which each
 * {@link Source} has a few places of its own.
 */
final class Pool {
    static final int MAX_ORDERS = 64;
    private static final int KEPT_PLACES = 8;
    private static final long MAX_ORDER_BYTES = 128 << 20;
    private static final int MAX_UNCHECKED_PER_PEER = 64;

    /** How many repeats of a command that its whole shard has go to this validator's own first process. */
    private static final int REPEATS_AT_HOME = 2;

    private record Offered(PeerJobs.Load load, Command command) {
        Peer from() {
            return load.peer();
        }
    }

    private final class Waiting {
        final Verified<?> verified;
        final Command command;
        final Optional<Source> source;
        final int bytes;

        /** Whether it is this process that must get the command known. */
        boolean ours;

        /** Whether it {@link Pool#mustWait}, for which no leader is to blame. */
        boolean early;

        long sinceNs;
        final Backoff backoff = new Backoff(self, Repeat.COMMAND);
        int resends;

        /** How many more blocks without it count as the leader's progress. An order may have a queue before it. */
        int excuses;

        Waiting(Verified<?> verified, Optional<Source> source, long nowNs) {
            this.verified = verified;
            this.command = verified.command();
            this.source = source;
            this.bytes = verified.bytes();
            this.sinceNs = nowNs;
            backoff.restart();
            this.excuses = command instanceof Order ? 4 * MAX_ORDERS : 4;
        }

        long waitNs() {
            return Timer.LOG_RESEND.ns() + Timing.transferNs(bytes);
        }
    }

    private final Self self;
    private final Ledger ledger;
    private final UrgentOrders urgent;
    private final Supplier<Integer> leader;
    private final Consumer<Command> onAdded;
    private final PeerJobs checking;
    private final Offers offers;
    private final Map<Digest, Waiting> waiting = new LinkedHashMap<>();

    /** Rivals for one subject are checked one at a time, since the first is nearly always valid. */
    private final Map<Digest, Deque<Offered>> unchecked = new HashMap<>();

    Pool(Self self, Ledger ledger, UrgentOrders urgent, Supplier<Integer> leader, Consumer<Command> onAdded) {
        this.self = self;
        this.ledger = ledger;
        this.urgent = urgent;
        this.leader = leader;
        this.onAdded = onAdded;
        this.checking = new PeerJobs(self.host(), Host.Priority.URGENT, MAX_UNCHECKED_PER_PEER);
        this.offers = new Offers(self, waiting::containsKey);
    }

    /** Takes a command that this process made from parts it has verified. */
    void submit(Command command) {
        if (isNews(command)) {
            Optional.ofNullable(waiting.get(command.subject()))
                    .<Verified<?>>map(known -> known.verified)
                    .or(() -> Verified.own(self.cluster(), command))
                    .ifPresent(verified -> add(verified, true));
        }
    }

    /** Sees to it that an order which this process holds gets known, as soon as there is room. */
    void spread(Verified<?> held) {
        if (isNews(held.command())) {
            put(held, true);
        }
    }

    private boolean isNews(Command command) {
        Waiting known = waiting.get(command.subject());
        return ledger.wants(command) && (known == null || !known.ours);
    }

    /**
     * Takes a command that the ledger wants, unless it is an order that is postdated or finds no room. An urgent one is held however it
     * came, so that one validator that has it is enough to spread it.
     */
    boolean add(Verified<?> verified, boolean ours) {
        urgent.offer(verified);
        return put(verified, ours);
    }

    private boolean put(Verified<?> verified, boolean ours) {
        Command command = verified.command();
        Digest subject = command.subject();
        Optional<Source> source = command instanceof Order order
                ? Optional.of(Source.of(order, self.cluster(), ledger))
                : Optional.empty();
        if (!waiting.containsKey(subject)
                && command instanceof Order order
                && (urgent.isPostdated(order) || !hasRoom(source, verified.bytes()))) {
            return false;
        }
        Waiting entry = waiting.computeIfAbsent(
                subject, _ -> new Waiting(verified, source, self.host().monotonicNs()));
        entry.early = mustWait(command);
        offers.onHeld(subject);
        if (ours && !entry.ours) {
            entry.ours = true;
            sendOn(entry);
        }
        onAdded.accept(command);
        return true;
    }

    /**
     * Whether this validator may neither propose the command nor vote for it yet. Clients follow a handover and seal their bids to
     * the next cluster's key, so the exchange's word is not enough for one. Nor is it for a placement, which names validators' machines.
     */
    boolean mustWait(Command command) {
        return ledger.mustWait(command)
                || (command instanceof Order order
                        && (urgent.mustWait(order)
                                || successorIn(order)
                                        .map(Cluster::id)
                                        .or(() -> placementIn(order))
                                        .filter(next -> !self.host().acceptsSuccessor(next))
                                        .isPresent()));
    }

    /** Only what names a successor is judged here, since a large order takes long. */
    private Optional<Cluster> successorIn(Order order) {
        try {
            return HandoverProof.named(order.instruction()).filter(_ -> ledger.judge(order) instanceof Outcome.Applied);
        } catch (IllegalArgumentException _) {
            // Its key does not fit its roster, so the ledger refuses it.
            return Optional.empty();
        }
    }

    private Optional<Digest> placementIn(Order order) {
        return order.instruction() instanceof Instruction.Place(var next)
                        && ledger.judge(order) instanceof Outcome.Applied
                ? Optional.of(self.cluster().idOf(next))
                : Optional.empty();
    }

    void onSubmit(Peer from, Command command) {
        Digest subject = command.subject();
        Optional<PeerJobs.Load> load =
                lacks(command) ? checking.admit(from, () -> Verified.size(command)) : Optional.empty();
        if (load.isPresent()) {
            Deque<Offered> rivals = unchecked.computeIfAbsent(subject, _ -> new ArrayDeque<>());
            rivals.add(new Offered(load.get(), command));
            if (rivals.size() == 1) {
                checkNext(subject, rivals);
            }
        }
    }

    /** Those of the orders that wait. */
    List<Listing> listings() {
        return waiting.values().stream()
                .flatMap(entry -> entry.command instanceof Order order
                                && order.instruction() instanceof Instruction.ListAuction terms
                        ? Stream.of(terms.listing())
                        : Stream.empty())
                .toList();
    }

    void onOffer(Peer from, Digest subject) {
        offers.onOffer(from, subject);
    }

    void onFetch(Peer from, Digest subject) {
        Waiting entry = waiting.get(subject);
        if (entry != null && from.shard() == 0) {
            self.send(from, new LogMessage.Submit(entry.command));
        }
    }

    /** Those that may be proposed now, in the order of their coming. */
    List<Verified<?>> due() {
        return dueEntries().<Verified<?>>map(entry -> entry.verified).toList();
    }

    /** How long the leader has kept the longest-waiting command waiting. */
    OptionalLong longestWaitNs() {
        long nowNs = self.host().monotonicNs();
        return dueEntries().mapToLong(entry -> nowNs - entry.sinceNs).max();
    }

    /** Whether a cut or a hold is waiting. */
    boolean holdsUpResult() {
        return dueEntries()
                .anyMatch(
                        entry -> entry.command instanceof Command.Close || entry.command instanceof Command.HoldShard);
    }

    /** The most that one block may take of what waits: an order, or all the rest together. */
    int largestBytes() {
        int order = 0;
        long rest = 0;
        for (Waiting entry : waiting.values()) {
            if (entry.command instanceof Order) {
                order = Math.max(order, entry.bytes);
            } else {
                rest += entry.bytes;
            }
        }
        return Math.clamp(rest, order, Body.MAX_BYTES);
    }

    void onBlock() {
        for (var each = waiting.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Digest, Waiting> next = each.next();
            if (!ledger.wants(next.getValue().command)) {
                offers.onLogged(next.getKey());
                each.remove();
            }
        }
        for (Waiting entry : waiting.values()) {
            boolean wasEarly = entry.early;
            entry.early = mustWait(entry.command);
            if (wasEarly) {
                entry.sinceNs = self.host().monotonicNs();
            } else if (entry.excuses > 0) {
                entry.excuses--;
                entry.sinceNs = self.host().monotonicNs();
            }
        }
    }

    /**
     * A command that has been repeated has gone to everyone, unless it was only offered. A full pool from every peer would keep the
     * new leader from answering probes, and so depose it, and each one after it.
     */
    void onNewView() {
        waiting.values().stream()
                .filter(entry -> entry.resends == 0 || commonTo(entry.command).isPresent())
                .forEach(this::sendOn);
    }

    void tick() {
        long nowNs = self.host().monotonicNs();
        for (Waiting entry : waiting.values()) {
            if (!entry.early && entry.command instanceof Order order) {
                entry.early = urgent.mustWait(order);
            }
            if (entry.backoff.isDue(entry.waitNs())) {
                if (entry.early && !mustWait(entry.command)) {
                    entry.early = false;
                    entry.sinceNs = nowNs;
                }
                entry.resends++;
                resend(entry);
            }
        }
    }

    private Stream<Waiting> dueEntries() {
        return waiting.values().stream().filter(entry -> !entry.early);
    }

    private void checkNext(Digest subject, Deque<Offered> rivals) {
        while (!rivals.isEmpty()
                && (!lacks(rivals.getFirst().command())
                        || checking.isIgnored(rivals.getFirst().from()))) {
            checking.release(rivals.removeFirst().load());
        }
        if (rivals.isEmpty()) {
            unchecked.remove(subject);
            return;
        }
        Offered next = rivals.getFirst();
        Cluster cluster = self.cluster();
        checking.finish(
                next.load(),
                () -> Verified.check(cluster, next.command())
                        .filter(it -> !it.command().isRetired()),
                verified -> {
                    rivals.removeFirst();
                    if (verified.isEmpty()) {
                        checking.caught(next.from());
                    } else if (lacks(next.command())) {
                        add(verified.get(), next.from().shard() != 0);
                    }
                    checkNext(subject, rivals);
                });
    }

    private void sendOn(Waiting entry) {
        LogMessage whole = new LogMessage.Submit(entry.command);
        if (self.shard() != 0) {
            self.send(new Peer(self.validator(), 0), whole);
        } else if (leader.get() != self.validator() && forwards(entry.command)) {
            self.send(leader.get(), whole.bulk() ? news(entry) : whole);
        }
    }

    private boolean forwards(Command command) {
        int shard = commonTo(command).orElse(0);
        return shard == 0 || self.goesFirstFor(shard);
    }

    /** A new link costs the first shard a handshake, so it is not made while the log may merely be slow. */
    private void resend(Waiting entry) {
        if (self.shard() != 0) {
            int away = Math.max(0, entry.resends - (commonTo(entry.command).isPresent() ? REPEATS_AT_HOME : 0));
            self.send(new Peer((self.validator() + away - 1) % self.cluster().size() + 1, 0), news(entry));
        } else if (entry.ours) {
            self.broadcast(news(entry));
        } else if (leader.get() != self.validator()) {
            self.send(leader.get(), news(entry));
        }
    }

    private static LogMessage news(Waiting entry) {
        return commonTo(entry.command).isPresent()
                ? new LogMessage.Offer(entry.command.subject())
                : new LogMessage.Submit(entry.command);
    }

    /** The shard in which every process makes this command for itself, if there is one. */
    private static OptionalInt commonTo(Command command) {
        return switch (command) {
            case Command.Close close -> OptionalInt.of(close.shard());
            case Command.HoldShard hold -> OptionalInt.of(hold.shard());
            case Command.Settle _, Command.AdoptRules _ -> OptionalInt.of(0);
            case Order _, Command.OrderV1 _, Command.Publish _ -> OptionalInt.empty();
        };
    }

    private boolean lacks(Command command) {
        return ledger.wants(command) && !waiting.containsKey(command.subject());
    }

    private boolean hasRoom(Optional<Source> source, int bytes) {
        List<Waiting> orders = waiting.values().stream()
                .filter(entry -> entry.command instanceof Order)
                .toList();
        long own = orders.stream().filter(entry -> entry.source.equals(source)).count();
        return own == 0
                || ((orders.size() < MAX_ORDERS || own < KEPT_PLACES)
                        && orders.stream().mapToLong(entry -> entry.bytes).sum() + bytes <= MAX_ORDER_BYTES);
    }
}
