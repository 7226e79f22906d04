package gavel.oracle.play;

import gavel.client.trader.AccountFolder;
import gavel.crypto.sign.SigningKey;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Played;
import gavel.oracle.history.Row;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Product;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Plays one history on a {@link Ground}. It gives the exchange's orders, keeps the folders, and judges nothing. */
public final class Performance {
    /** Of both the account and the auction. */
    public static final String NAME = "hydro";

    static final int DEPOSIT = 10_000;
    private static final int FUNDS = 10_000_000;
    private static final String NO_SLOT = "5a".repeat(Digest.SIZE);

    private final Ground ground;
    private final Path clusterFile;
    private final SplittableRandom random = new SplittableRandom(2);
    private final Map<Step.Machine, Path> folders = new EnumMap<>(Step.Machine.class);
    private final Map<Step.Machine, Map<Step.Via, Door>> doors = new EnumMap<>(Step.Machine.class);
    private final Map<String, String> slotsByWords = new HashMap<>();
    private final List<Played> played = new ArrayList<>();

    /** Each as it was when it was listed. */
    private final List<AuctionInfo> listings = new ArrayList<>();

    private SigningKey key;
    private Optional<Digest> open = Optional.empty();

    /** When a step began and ended. */
    private final class Span {
        long startedNs;
        long endedNs;

        Answer time(Supplier<Answer> step) {
            startedNs = ground.nowNs();
            Answer answer = step.get();
            endedNs = ground.nowNs();
            return answer;
        }
    }

    private Performance(Ground ground, Path root) {
        this.ground = ground;
        this.clusterFile = root.resolve("cluster.json");
        this.key = SigningKey.generate(random);
        ClusterFile.write(clusterFile, ground.cluster());
        for (Step.Machine machine : Step.Machine.values()) {
            folders.put(
                    machine,
                    AccountFolder.create(root.resolve(machine.name()), NAME, key)
                            .path());
            doors.put(machine, new EnumMap<>(Step.Via.class));
        }
        order(new Instruction.Enrol(
                List.of(new Instruction.Enrolment(NAME, key.verifyingKey(), Optional.of(euros(DEPOSIT))))));
        order(new Instruction.Credit("funds", List.of(new Instruction.Transfer(NAME, euros(FUNDS)))));
        list(Money.MAX);
    }

    public static List<Played> play(Ground ground, List<Step> history) {
        try (Scratch scratch = new Scratch()) {
            Performance performance = ground.call(() -> new Performance(ground, scratch.path()));
            try {
                for (Iterator<Step> steps = history.iterator(); steps.hasNext(); ) {
                    performance.take(steps, () -> {});
                }
                return performance.played;
            } finally {
                Stream.of(Step.Machine.values()).forEach(performance::endPrograms);
            }
        }
    }

    static Money euros(int euros) {
        return new Money(euros * 100L);
    }

    static int unlessStandard(int deposit) {
        return deposit == DEPOSIT ? 0 : deposit;
    }

    /** Takes the next step, and the one after it too if they overlap. What stands is looked at only once both have ended. */
    private void take(Iterator<Step> steps, Runnable endOverlapping) {
        Step step = steps.next();
        Span span = new Span();
        Supplier<Ground.Ending> end = () -> new Ground.Ending(Answer.NONE, false);
        if (step instanceof Step.Event event) {
            span.time(() -> undergo(event));
        } else if (step instanceof Step.Command command) {
            Door.Call call = call(command);
            end = ground.start(command, () -> span.time(() -> give(call)));
            if (command.fault().overlapsNext() && steps.hasNext()) {
                Supplier<Ground.Ending> later = end;
                take(steps, () -> {
                    endOverlapping.run();
                    record(step, span, later.get(), Optional.empty());
                });
                return;
            }
        }
        Ground.Ending ending = end.get();
        endOverlapping.run();
        record(step, span, ending, ground.standing());
    }

    private void record(Step step, Span span, Ground.Ending ending, Optional<List<Shown>> standing) {
        ending.answer().bids().forEach(bid -> slotsByWords.put(bid.words(), bid.slot()));
        played.add(new Played(
                step, ending.answer(), standing, ground.traffic(), ending.sent(), span.startedNs, span.endedNs));
    }

    private Door.Call call(Step.Command command) {
        Map<Row, String> slots = new HashMap<>();
        command.rows().stream()
                .filter(row -> row.slotOf().isPresent())
                .forEach(row -> slots.put(row, slotsByWords.getOrDefault(row.lot() + " " + row.slotOf(), NO_SLOT)));
        boolean isBehind = command.via() == Step.Via.BEHIND && listings.size() > 1;
        return new Door.Call(
                command, slots, isBehind ? listings.get(listings.size() - 2) : ground.call(ground::auction));
    }

    private Answer give(Door.Call call) {
        Step.Command command = call.command();
        Path damaged = folders.get(command.machine()).resolve("key-99.json");
        ground.onDamage(command.machine(), () -> {
            try {
                Files.writeString(damaged, "{");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        try {
            return door(command).give(call);
        } finally {
            ground.onDamage(command.machine(), () -> {});
            var _ = damaged.toFile().delete();
        }
    }

    private Door door(Step.Command command) {
        return doors.get(command.machine())
                .computeIfAbsent(
                        command.via() == Step.Via.BEHIND ? Step.Via.JAVA : command.via(),
                        via -> ground.door(via, clusterFile, folders.get(command.machine())));
    }

    private Answer undergo(Step.Event event) {
        switch (event) {
            case RESTART -> endPrograms(Step.Machine.MAIN);
            case NEXT_DAY -> Stream.of(Step.Machine.values()).forEach(this::endPrograms);
            case BACKUP -> {
                endPrograms(Step.Machine.OTHER);
                folders.put(Step.Machine.OTHER, Scratch.copy(folders.get(Step.Machine.MAIN)));
            }
            default ->
                ground.call(() -> {
                    giveOrders(event);
                    return event;
                });
        }
        ground.undergo(event);
        return Answer.NONE;
    }

    private void giveOrders(Step.Event event) {
        switch (event) {
            case CANCEL -> cancel();
            case POSTPONE -> list(Money.MAX);
            case NARROW -> list(euros(Step.Event.NARROW_RANGE));
            case DROP_NORTH ->
                open.ifPresent(id -> order(new Instruction.WithdrawLots(id, List.of(Row.LOTS.indexOf(Row.WHOLE)))));
            case REVOKE -> {
                key = SigningKey.generate(random);
                folders.values().forEach(folder -> AccountFolder.open(folder).addKey(key));
                order(new Instruction.Revoke(NAME, key.verifyingKey()));
            }
            case SUSPEND -> {
                order(new Instruction.Suspend(NAME, true));
                order(new Instruction.Suspend(NAME, false));
            }
            default -> {}
        }
    }

    private void cancel() {
        open.ifPresent(id -> order(new Instruction.Cancel(id, "Fog")));
        open = Optional.empty();
    }

    private void list(Money highest) {
        cancel();
        Function<String, Listing.Lot> lot = name -> new Listing.Lot(name, Optional.empty(), Money.ZERO, highest);
        Listing listing = new Listing(
                NAME,
                // No time passes before the first step, and an equal listing would be the cancelled one.
                ground.nowNs()
                        + Duration.ofDays(20).plusSeconds(listings.size()).toNanos(),
                List.of(
                        lot.apply(Row.WHOLE).with(onItsBorder(Row.WHOLE, Optional.empty())),
                        lot.apply(Row.DIVISIBLE).with(onItsBorder(Row.DIVISIBLE, Optional.of(1000)))));
        Digest id = listing.id(ground.cluster());
        order(new Instruction.ListAuction(
                listing, new Sealer(ground.cluster(), id).reserves(List.of(Money.ZERO, Money.ZERO), random)));
        open = Optional.of(id);
        listings.add(ground.auction());
    }

    private static Product onItsBorder(String lot, Optional<Integer> megawatts) {
        return new Product(megawatts, 60, Optional.empty(), Optional.of(lot), Optional.empty());
    }

    private void order(Instruction instruction) {
        ground.order(instruction, key);
    }

    private void endPrograms(Step.Machine machine) {
        ground.endPrograms(machine, List.copyOf(doors.get(machine).values()));
        doors.get(machine).clear();
    }
}
