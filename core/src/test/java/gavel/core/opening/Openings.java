package gavel.core.opening;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Agenda;
import gavel.core.NetworkedHost;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.table.EntryTable;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Every validator's {@link Opening} of a {@link Day}, on a network that reorders, under a log that never fails. */
final class Openings {
    /** The day of most tests, on which any five of seven validators open. */
    static final Day DAY = new Day(5, 7, 75);

    record Sent(int from, int to, OpeningMessage message) {}

    final class Member {
        final int number;
        NavigableMap<byte[], byte[]> disk = NetworkedHost.emptyDisk();
        NetworkedHost host;
        Self self;
        Opening opening;
        boolean retired;
        Duration feignedBacklog = Duration.ZERO;

        Member(int number) {
            this.number = number;
        }

        void start() {
            host = new NetworkedHost(agenda, random, disk, (to, message) -> send(number, to.validator(), message));
            self = new Self(day.cluster, new Peer(number, 0), day.identities.get(number - 1), host);
            self.activate();
            living().forEach(other -> {
                NetworkedHost.heartbeat(self, other.number);
                NetworkedHost.heartbeat(other.self, number);
            });
            opening =
                    new Opening(self, day.share(number), auction, lanes, command -> submit(number, command), () -> {});
            host.after(Duration.ZERO, opening::advance);
            self.repeat(Timer.HEARTBEAT.duration(), () -> {
                long backlogNs = Opening.backlogNs(List.of(opening)) + feignedBacklog.toNanos();
                living().forEach(other -> NetworkedHost.heartbeat(other.self, number, backlogNs));
                return true;
            });
        }

        /** As after settlement, when only the store is left. */
        void retire() {
            opening.stop();
            retired = true;
        }

        private void receive(int from, OpeningMessage message) {
            if (retired) {
                Opening.serve(self, new Peer(from, 0), message);
            } else {
                opening.onMessage(new Peer(from, 0), message);
            }
        }
    }

    final Day day;
    final Random random;
    final Agenda agenda = new Agenda();
    final Auction auction;
    final List<Sent> traffic = new ArrayList<>();

    /** Gives what really goes on the wire in place of each message, or null for nothing. */
    UnaryOperator<Sent> tamper = UnaryOperator.identity();

    /** The same for what a validator submits to the log. */
    BiFunction<Integer, Command, Command> tamperLog = (_, command) -> command;

    double loss;

    /** The certified entries that every validator has yet to check. */
    int unchecked;

    private final Ledger ledger;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final FirmLanes lanes = new FirmLanes() {
        @Override
        public EntryTable table() {
            return new EntryTable(1, PagedRows.Overflow.NONE);
        }

        @Override
        public List<LaneId> lanes() {
            return List.copyOf(day.lanes.keySet());
        }

        @Override
        public int behind() {
            return unchecked;
        }

        // A lane's last batch has no receipt.
        @Override
        public List<CheckedBatch> firm(LaneId lane) {
            List<CheckedBatch> all = day.lanes.get(lane);
            return complete() || all.isEmpty() ? all : all.subList(0, all.size() - 1);
        }

        @Override
        public boolean complete(LaneId lane) {
            return complete();
        }

        @Override
        public boolean complete() {
            return auction.cut(0).isPresent();
        }
    };

    Openings(Day day, long seed) {
        this(day, new Random(seed));
    }

    Openings(Day day, Random random) {
        this.day = day;
        this.random = random;
        ledger = new Ledger(day.cluster);
        order(new Instruction.Enrol(
                List.of(new Instruction.Enrolment(Day.ACCOUNT, day.bidder.key().verifyingKey(), Optional.empty()))));
        order(new Instruction.ListAuction(day.listing, day.reserves));
        auction = ledger.auction(day.id).orElseThrow();
        IntStream.rangeClosed(1, day.cluster.size()).forEach(number -> {
            members.put(number, new Member(number));
            member(number).start();
        });
    }

    Member member(int number) {
        return members.get(number);
    }

    List<Member> living() {
        return members.values().stream()
                .filter(member -> member.opening != null && !member.host.crashed())
                .toList();
    }

    void crash(int... numbers) {
        IntStream.of(numbers).forEach(number -> member(number).host.crash());
    }

    void order(Instruction instruction) {
        log(Order.sign(day.cluster, day.exchange, 1, new Order.After(Long.MAX_VALUE, instruction)));
    }

    void runToClose() {
        agenda.runFor(Day.CLOSE.minusNanos(agenda.nowNs()));
    }

    /** Logs the cut, whatever the clocks say. */
    void logCut() {
        log(new Command.CloseShard(new CutProof(day.id, 0, new Cut(List.of()), new Certificate(List.of()))));
    }

    void close() {
        runToClose();
        logCut();
    }

    /** Runs until these validators have opened, or all living ones if none is named, and checks every amount. */
    void assertOpensWithin(Duration limit, int... numbers) {
        List<Member> awaited = numbers.length == 0
                ? living()
                : IntStream.of(numbers).mapToObj(this::member).toList();
        agenda.runUntil(
                limit,
                () -> awaited.stream()
                        .allMatch(member -> member.opening.opened().isPresent()));
        for (Member member : awaited) {
            assertThat(member.opening.opened()).as("validator " + member.number).hasValueSatisfying(day::assertRight);
        }
    }

    void assertSealedAfter(Duration time) {
        agenda.runFor(time);
        assertThat(members.values()).allMatch(member -> member.opening.opened().isEmpty());
    }

    /** What a validator would give an auditor. */
    List<OpenedChunk> evidence(int validator) {
        return sent(OpeningMessage.Proved.class).stream()
                .map(sent -> ((OpeningMessage.Proved) sent.message()).chunk())
                .distinct()
                .flatMap(chunk -> Tables.evidence(member(validator).self.store(), day.id, chunk).stream())
                .collect(Collectors.toCollection(ArrayList::new));
    }

    List<Sent> sent(Class<? extends OpeningMessage> kind) {
        return traffic.stream().filter(sent -> kind.isInstance(sent.message())).toList();
    }

    private void submit(int from, Command command) {
        Command logged = tamperLog.apply(from, command);
        if (logged != null) {
            agenda.after(Duration.ofMillis(40), () -> {
                if (ledger.wants(logged)) {
                    assertThat(logged.verify(day.cluster)).isTrue();
                    log(logged);
                }
            });
        }
    }

    void log(Command command) {
        ledger.apply(List.of(command));
        living().forEach(member -> member.host.after(delay(), member.opening::advance));
    }

    private void send(int from, int to, Message message) {
        Sent sent = tamper.apply(new Sent(from, to, (OpeningMessage) message));
        if (sent == null) {
            return;
        }
        traffic.add(sent);
        OpeningMessage copy = (OpeningMessage) Wire.decode(Message.class, Wire.encode(Message.class, sent.message()));
        int copies = random.nextDouble() < loss ? 0 : random.nextDouble() < loss ? 2 : 1;
        Member receiver = member(to);
        for (int i = 0; i < copies; i++) {
            receiver.host.after(delay(), () -> receiver.receive(from, copy));
        }
    }

    private Duration delay() {
        return Duration.ofMillis(5 + random.nextInt(10));
    }
}
