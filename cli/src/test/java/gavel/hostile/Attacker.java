package gavel.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.net.Frames;
import gavel.hostile.RawConnection.Protocol;
import gavel.hostile.RawConnection.Reply;
import gavel.protocol.api.AccountProof;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Order;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plays rounds against a {@link Target}. It learns which requests have the largest replies, and floods with those. */
final class Attacker {
    /** How long a round goes on if the validator has not answered it all. Nothing is judged by it. */
    private static final Duration ROUND = Duration.ofSeconds(2);

    private static final int ASKS_IN_A_SWEEP = 400;
    private static final int FLOOD_BYTES = 100 << 20;
    private static final int COSTLIEST = 12;

    private enum Manner {
        READS,
        READS_NOTHING,
        SENDS_HALF,
        HANGS_UP
    }

    private record Measured(Ask ask, long replyBytes) {}

    private final Target target;
    private final Asks asks;

    /** For each operation, the request with the largest reply so far. */
    private final Map<String, Measured> largest = new ConcurrentHashMap<>();

    private final Set<String> flooded = new HashSet<>();

    Attacker(Target target) throws IOException {
        this.target = target;
        this.asks = new Asks(target);
    }

    /** The share of the operations that have had a reply with a body. */
    double answered() {
        return (double) largest.size() / asks.operations.size();
    }

    void play(int round, Dice dice) throws Exception {
        switch (round % 8) {
            case 0 -> sweep(dice, dice.pick(List.of(Protocol.FRAMES, Protocol.HTTP2, Protocol.HTTP2)));
            case 1 -> forge(dice);
            case 2, 6 -> flood(dice, Asks.swollen(dice, asks.of(dice, true)), Protocol.HTTP2, Manner.SENDS_HALF);
            case 3, 7 ->
                flood(
                        dice,
                        costly(dice),
                        dice.pick(List.of(Protocol.FRAMES, Protocol.HTTP2)),
                        dice.pick(List.of(Manner.READS, Manner.READS_NOTHING)));
            case 4 -> sweep(dice, dice.pick(List.of(Protocol.values())));
            default ->
                flood(
                        dice,
                        dice.nextBoolean() ? asks.any(dice) : Asks.swollen(dice, asks.any(dice)),
                        dice.pick(List.of(Protocol.values())),
                        dice.pick(List.of(Manner.values())));
        }
    }

    private static void tell(String round) {
        System.out.printf("%tT %s%n", System.currentTimeMillis(), round);
    }

    /** The request with the largest reply, of an operation that has not had its turn. */
    private Ask costly(Dice dice) {
        if (flooded.size() >= COSTLIEST) {
            flooded.clear();
        }
        return largest.values().stream()
                .sorted(Comparator.comparingLong(Measured::replyBytes).reversed())
                .map(Measured::ask)
                .filter(ask -> flooded.add(ask.operation()))
                .findFirst()
                .orElseGet(() -> asks.any(dice));
    }

    /** Many different requests, once each. A malformed one may close its connection, so each connection has few. */
    private void sweep(Dice dice, Protocol protocol) throws Exception {
        tell("a sweep over " + protocol);
        List<Ask> all = new ArrayList<>(
                asks.operations.stream().map(it -> asks.of(dice, it)).toList());
        Stream.generate(() -> dice.chance(0.05) ? Asks.swollen(dice, asks.any(dice)) : asks.any(dice))
                .limit(ASKS_IN_A_SWEEP)
                .forEach(all::add);
        Collections.shuffle(all, dice);
        run(
                dice,
                IntStream.range(0, 16)
                        .mapToObj(i -> all.subList(i * all.size() / 16, (i + 1) * all.size() / 16))
                        .toList(),
                protocol,
                Manner.READS);
    }

    private void flood(Dice dice, Ask ask, Protocol protocol, Manner manner) throws Exception {
        int connections = dice.pick(List.of(1, 2, 8, 32));
        int count = Math.min(
                dice.pick(List.of(1_000, 5_000, Frames.MOST_UNANSWERED - 1_000)),
                FLOOD_BYTES / connections / ask.bytes() + 1);
        tell("a flood of %d x %d over %s that %s: %s".formatted(connections, count, protocol, manner, ask));
        run(dice, Collections.nCopies(connections, Collections.nCopies(count, ask)), protocol, manner);
    }

    /** An order has effect only once most validators have it. */
    private void forge(Dice dice) throws Exception {
        tell("orders to every validator");
        List<Order> orders = Stream.generate(new Bodies(target, dice, target.sales.getLast())::order)
                .limit(40)
                .toList();
        for (int validator = 1; validator <= target.cluster.size(); validator++) {
            try (RawConnection connection = new RawConnection(target.cluster, validator, Protocol.FRAMES)) {
                for (Order order : orders) {
                    byte[] reply = connection.ask(Ask.get(Urls.CANCELLATIONS).posting(Wire.encode(order)));
                    boolean holds = Arrays.equals(reply, Wire.encode(new Replies.Holding(true)));
                    assertThat(holds && !order.verify(target.cluster))
                            .as("a validator holds the forged %s", order)
                            .isFalse();
                    connection.send(Ask.get(Urls.ORDERS).posting(Wire.encode(order)), true);
                }
                connection.flush();
            }
        }
    }

    /** Sends each list on a connection of its own, and has the honest account bid before they close. */
    private void run(Dice dice, List<List<Ask>> lists, Protocol protocol, Manner manner) throws Exception {
        boolean proves =
                protocol == Protocol.DATAGRAMS ? dice.chance(0.9) : protocol != Protocol.HTTP1 && dice.chance(0.6);
        List<RawConnection> connections = new ArrayList<>();
        try {
            for (int i = 0; i < lists.size(); i++) {
                connections.add(new RawConnection(target.cluster, Target.VICTIM, protocol));
                if (proves) {
                    prove(connections.getLast());
                }
            }
            List<CompletableFuture<?>> ends = new ArrayList<>();
            for (int i = 0; i < lists.size(); i++) {
                RawConnection connection = connections.get(i);
                List<Ask> list = lists.get(i);
                Dice own = new Dice(dice.nextLong());
                ends.add(CompletableFuture.anyOf(
                        connection.ended(),
                        CompletableFuture.runAsync(
                                () -> send(own, connection, list, protocol, manner),
                                task -> Thread.ofPlatform().daemon().start(task))));
            }
            CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new))
                    .completeOnTimeout(null, ROUND.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            target.requireReceipt();
        } finally {
            for (RawConnection connection : connections) {
                connection.close();
            }
        }
    }

    void prove(RawConnection connection) throws IOException {
        byte[] challenge = connection.ask(Ask.get(Urls.CONNECTION));
        if (challenge.length == Digest.SIZE) {
            var proof = AccountProof.sign(
                    target.cluster,
                    Target.VICTIM,
                    Wire.decode(AccountProof.Challenge.class, challenge),
                    Target.MALLORY,
                    target.mallory);
            var _ = connection.ask(Ask.get(Urls.CONNECTION).posting(Wire.encode(proof)));
        }
    }

    /** Returns once all is answered, or the connection has ended. */
    private void send(Dice dice, RawConnection connection, List<Ask> list, Protocol protocol, Manner manner) {
        List<CompletableFuture<?>> replies = new ArrayList<>();
        try {
            if (manner == Manner.READS_NOTHING) {
                connection.stopReading();
            }
            for (Ask ask : list) {
                if (protocol == Protocol.DATAGRAMS) {
                    connection.sendDatagram(ask, bytes -> dice.chance(0.1) ? dice.spoil(bytes) : bytes);
                } else {
                    replies.add(connection
                            .send(ask, manner != Manner.SENDS_HALF)
                            .whole
                            .thenAccept(reply -> measure(ask, reply)));
                }
            }
            connection.flush();
            if (manner == Manner.HANGS_UP) {
                connection.close();
            }
            CompletableFuture.anyOf(
                            connection.ended(), CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new)))
                    .join();
        } catch (IOException _) {
            // A validator may close a connection that floods it.
        }
    }

    private void measure(Ask ask, Reply reply) {
        if (reply.bytes > 0) {
            largest.merge(
                    ask.operation(),
                    new Measured(ask, reply.bytes),
                    (old, next) -> next.replyBytes() >= old.replyBytes() ? next : old);
        }
    }
}
