package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One desk that sets books at random, from two machines and through lost commits, restores and postponements. The model knows
 * nothing of lines or sets: what stands is the last confirmed book or one that was left unconfirmed since, and never a mixture.
 */
final class BookLife {
    private static final List<Set<Fault>> FAULTS = List.of(
            Set.of(Fault.HELD),
            Set.of(Fault.HELD, Fault.COMMIT),
            Set.of(Fault.HELD, Fault.COMMIT),
            Set.of(Fault.OUTAGE));
    private static final List<String> LOTS = List.of("north", "south", "east");

    private final Venue venue;
    private final Player player;
    private final Random random;
    private final List<Path> machines = new ArrayList<>();
    private final List<Path> backups = new ArrayList<>();

    /** A book is bids such as "north 50", in order. */
    private final Set<List<String>> mayStand = new LinkedHashSet<>(List.of(List.of()));

    private boolean waits;

    BookLife(Venue venue, long seed) throws IOException {
        this.venue = venue;
        this.random = new Random(new Random(seed).nextLong());
        Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
        this.player = new Player(venue, "desk-" + seed, 10_000, close);
        machines.addAll(List.of(player.home, player.bareKey(player.home)));
        backups.add(Market.copy(player.home));
    }

    void live(int steps) throws IOException {
        for (int step = 0; step < steps; step++) {
            int machine = random.nextInt(machines.size());
            Path folder = machines.get(machine);
            switch (random.nextInt(14)) {
                case 0 -> backups.add(Market.copy(folder));
                case 1 -> machines.set(machine, Market.copy(pick(backups)));
                case 2 -> player.resend(folder);
                case 3, 4 -> player.deliver(1 + random.nextInt(4));
                case 5 -> {
                    player.tell("the auction is postponed");
                    player.postpone(Player.LOTS);
                    waits = true;
                }
                case 6 -> again(folder);
                default -> set(folder, random.nextBoolean() ? pick(FAULTS) : Set.of());
            }
            checkList(player.run(pick(machines), "bid list --json"));
        }
        again(pick(machines));
        player.deliver(Integer.MAX_VALUE);
        machines.forEach(player::resend);
        List<String> charged = player.charged().stream()
                .map(bid -> bid.replace(" lost", ""))
                .sorted()
                .toList();
        assertThat(mayStand).as(player::story).contains(charged);
    }

    /** While a book of its folder may yet count, a list says so, and calls only some bids acknowledged. */
    private void checkList(Ran list) {
        List<String> listed =
                Player.listed(list, "state", "acknowledged").stream().sorted().toList();
        if (list.exit() == Exit.UNAVAILABLE.code()) {
            assertThat(mayStand).as(player::story).anyMatch(book -> book.containsAll(listed));
        } else if (!(waits && listed.isEmpty())) {
            assertThat(mayStand).as(player::story).contains(listed);
        }
    }

    /** There are so few amounts that a book shares many rows with those before it. */
    private void set(Path folder, Set<Fault> faults) {
        List<String> rows = Stream.generate(() -> pick(LOTS) + " " + (11 + random.nextInt(2)))
                .limit(random.nextInt(6))
                .toList();
        Path file = venue.file("lot,amount\n" + String.join("\n", rows).replace(' ', ','));
        Ran ran = player.run(folder, faults, List.of("bid", "set", file.toString()));
        if (ran.exit() == Exit.OK.code()) {
            mayStand.clear();
            waits = false;
        } else {
            assertThat(faults).as(player::story).isNotEmpty();
        }
        if (!ran.err().matches("(?s).*(nothing was sent|the bids are as they were).*")) {
            mayStand.add(rows.stream().sorted().toList());
        }
    }

    /** After a book that is unconfirmed, it is told to set one instead. */
    private void again(Path folder) {
        Ran ran = player.run(folder, "bid again");
        if (ran.exit() == Exit.BAD_INPUT.code()) {
            assertThat(ran.err())
                    .as(player::story)
                    .containsPattern("nothing was sent: a book (from this folder|was unconfirmed)");
            set(folder, Set.of());
        } else {
            assertThat(ran.err()).as(player::story).doesNotContain("Not ");
            waits = false;
        }
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
