package gavel.sim;

import static gavel.sim.SimulatedClient.Job.HANDSHAKE;
import static gavel.sim.world.Agenda.MS;

import gavel.protocol.api.Outlook;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import gavel.sim.world.Weather;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A {@link Rush} of programs and desks under faults, with a price on each packet and request. It knows nothing of how clients pace
 * themselves. Its {@code main} plays each day that is named, as {@code 7} for one drawn from that seed, or {@code kill7+starve12:3}.
 */
final class CrowdDay {
    private static final long EARLY_MS = -9_000;
    private static final long RUSH_MS = -2_500;
    private static final long COUNTED_UNTIL_MS = 1_000;

    /** Validators that fail are drawn at random, and no two faults share one. */
    enum Kind {
        /** So many are killed 2 s before the close. */
        KILL,
        /** So many fall silent then. */
        SILENT,
        /** So many were restarted 40 s before the close. They may fail again. */
        RESTART,
        /** So many were restarted 20 s before the close. They vote, but take no bids, as while they refill their disks. */
        REFILL,
        /** The disks of so many hang from 15 s before the close. */
        HUNG,
        /** No quorum can meet for so many ms, from 8 s before the close. */
        BLIP,
        /** One validator's packets cost so many times more in the last 1.4 s. */
        STARVE,
        /** Validators are so many ms apart, each way, in the last 2 s. */
        DELAY,
        /** Each packet costs every machine so many microseconds, and ticks wait behind them. */
        CROWDED,
        /** So many take bids, send every notice, and sit on them. */
        SIT,
        /** So many do that, tell of an endless wait, and name all honest validators as laggards. */
        STALL,
        /** So many name all honest validators as laggards, and then say that they are busy. */
        BUSY,
        /** So many say that bidding has closed. */
        REFUSE,
        /** Each bid is a cold command's, which dials so many ms before. */
        COLD
    }

    record Fault(Kind kind, int amount) {
        static Fault parse(String text) {
            String name = text.replaceAll("\\d", "");
            return new Fault(
                    Kind.valueOf(name.toUpperCase(Locale.ROOT)), Integer.parseInt(text.substring(name.length())));
        }

        @Override
        public String toString() {
            return kind.name().toLowerCase(Locale.ROOT) + amount;
        }
    }

    /**
     * @param missed timely bids with no receipt
     * @param keptOut those of them that were due a second before one that has a receipt
     * @param packets the clients' packets at the validators, from 2.5 s before the close until 1 s after
     */
    record Outcome(long missed, long keptOut, long packets, long handshakes, long slowestPercentMs) {}

    private final Rush rush;
    private final Queue<Machine> sound;
    private long earlyMs = RUSH_MS;
    private long packets;

    private CrowdDay(long seed) {
        rush = new Rush(seed, true);
        rush.desksShare = 0.3;
        rush.hasDatagrams = true;
        rush.requestNs = 20_000;
        List<Machine> shuffled = new ArrayList<>(rush.machines);
        Collections.shuffle(shuffled, new Dice(seed));
        sound = new ArrayDeque<>(shuffled);
    }

    public static void main(String[] days) {
        Arrays.stream(days)
                .parallel()
                .map(day -> {
                    String[] parts = day.split(":", -1);
                    long seed = Long.parseLong(parts[parts.length - 1]);
                    List<Fault> faults = parts.length == 1 ? draw(seed) : parse(parts[0]);
                    return "%s:%d %s"
                            .formatted(
                                    faults.stream().map(Fault::toString).collect(Collectors.joining("+")),
                                    seed,
                                    play(faults, seed));
                })
                .forEach(System.out::println);
    }

    static List<Fault> parse(String faults) {
        return Stream.of(faults.split("\\+")).map(Fault::parse).toList();
    }

    /** At most seven validators fail or lie, so a quorum works. Something always slows it. */
    static List<Fault> draw(long seed) {
        Dice dice = new Dice(seed).fork();
        List<Fault> faults = new ArrayList<>();
        int left = 7;
        if (dice.chance(0.6)) {
            faults.add(new Fault(dice.pick(List.of(Kind.SIT, Kind.STALL, Kind.BUSY, Kind.REFUSE)), dice.between(1, 6)));
            left -= faults.getLast().amount();
        }
        if (dice.chance(0.3)) {
            faults.add(new Fault(Kind.HUNG, 1));
            left--;
        }
        int killed = dice.pick(List.of(0, left / 2, left));
        faults.add(new Fault(Kind.KILL, killed));
        faults.add(new Fault(Kind.SILENT, left - killed));
        faults.add(new Fault(Kind.RESTART, dice.pick(List.of(0, 0, 3, 20))));
        faults.add(new Fault(Kind.BLIP, dice.chance(0.4) ? dice.between(1_000, 2_000) : 0));
        faults.add(dice.pick(List.of(
                new Fault(Kind.STARVE, dice.between(3, 12)),
                new Fault(Kind.CROWDED, dice.between(15, 30)),
                new Fault(Kind.DELAY, dice.between(20, 50)))));
        return faults.stream().filter(fault -> fault.amount() > 0).toList();
    }

    static Outcome play(List<Fault> faults, long seed) {
        CrowdDay day = new CrowdDay(seed);
        faults.forEach(day::plan);
        return day.play();
    }

    private Outcome play() {
        rush.at(RUSH_MS, rush::takePackets);
        rush.at(COUNTED_UNTIL_MS, () -> packets = rush.takePackets());
        rush.run(earlyMs, RUSH_MS);
        rush.awaitFates();
        return new Outcome(
                rush.missed(),
                rush.passedOver(),
                packets > 0 ? packets : rush.takePackets(),
                rush.jobs(HANDSHAKE, RUSH_MS, COUNTED_UNTIL_MS),
                Math.min(rush.waitMs(0.99, RUSH_MS, 0), 99_999));
    }

    private void plan(Fault fault) {
        int amount = fault.amount();
        switch (fault.kind()) {
            case KILL -> take(amount).forEach(door -> rush.at(-2_000, () -> rush.kill(door)));
            case SILENT -> take(amount).forEach(door -> rush.at(-2_000, door::pause));
            case RESTART ->
                rush.machines.subList(0, amount).forEach(door -> {
                    rush.at(-43_000, () -> rush.kill(door));
                    rush.at(-40_000, () -> rush.restart(door));
                });
            case REFILL ->
                take(amount).forEach(door -> {
                    rush.at(-20_000, () -> rush.kill(door));
                    rush.at(-17_000, () -> rush.restart(door));
                    rush.at(-17_000, () -> rush.full.add(door));
                });
            case HUNG -> {
                earlyMs = EARLY_MS;
                take(amount).forEach(door -> rush.at(-15_000, door::fillDisk));
            }
            case BLIP -> {
                earlyMs = EARLY_MS;
                rush.at(-8_000, () -> split(amount));
            }
            case STARVE -> {
                List<Machine> starved = take(1);
                rush.at(-1_400, () -> rush.starve(starved, 12_000, amount));
            }
            case DELAY ->
                rush.at(-2_000, () -> rush.network.change(new Weather(0, 0, 0, amount * MS, 10 * MS, MS, 2_000)));
            case CROWDED -> rush.at(RUSH_MS, () -> rush.shareNetwork(amount * 1_000L));
            case SIT -> take(amount).forEach(door -> rush.sitters.put(door, 3));
            case STALL -> slander(take(amount), 3, Integer.MAX_VALUE);
            case BUSY -> {
                List<Machine> liars = take(amount);
                slander(liars, 1, 30);
                rush.full.addAll(liars);
            }
            case REFUSE -> rush.refusers.addAll(take(amount));
            case COLD -> rush.sendFromColdCommands(amount);
        }
    }

    private void split(long forMs) {
        var partition = rush.network.obstruct(
                (from, to, _) -> (from.peer().validator() <= 10) != (to.peer().validator() <= 10), true);
        rush.agenda.after(forMs * MS, partition::remove);
    }

    private void slander(List<Machine> liars, int notices, int waitMs) {
        int honest = -1;
        for (Machine liar : liars) {
            rush.sitters.put(liar, notices);
            honest &= ~(1 << (liar.peer().validator() - 1));
        }
        rush.sittersOutlook = new Outlook(waitMs, honest);
    }

    private List<Machine> take(int count) {
        return Stream.generate(sound::remove).limit(count).toList();
    }
}
