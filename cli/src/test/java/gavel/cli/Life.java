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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * One trader who bids, changes, repeats, backs up, restores and changes keys at random, from two machines and through
 * outages and postponements. It wants one bid at most on each lot.
 *
 * <p>Its model knows nothing of lines or revisions. It remembers for each lot the last instruction that was confirmed,
 * and those given since that were not. Only one of those may stand.
 */
final class Life {
    private static final List<String> LOTS = List.of("north", "south", "east", "west");
    private static final String NOTHING = "nothing";

    /** One bid on each lot takes it all. */
    private static final int FUNDS = 500 * LOTS.size();

    private static final List<Set<Fault>> FAULTS =
            List.of(Set.of(Fault.HELD), Set.of(Fault.UNREAD), Set.of(Fault.UNREAD, Fault.HELD), Set.of(Fault.OUTAGE));

    private final Venue venue;
    private final Player player;
    private final Random random;
    private final String side;
    private final List<Path> machines = new ArrayList<>();
    private final List<Path> backups = new ArrayList<>();
    private final Map<String, Set<String>> mayStand = new HashMap<>();
    /** The amount of the last new bid that was confirmed on each lot, as in a file that is sent again. */
    private final Map<String, String> placed = new HashMap<>();

    /** Every key so far, as in a safe. */
    private final Path safe;

    private boolean waiting;
    private int euros = 10;

    Life(Venue venue, long seed) throws IOException {
        this.venue = venue;
        this.random = new Random(new Random(seed).nextLong());
        Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
        this.player = new Player(venue, "life-" + seed, FUNDS, close);
        this.side = player.listSide();
        this.safe = Market.copy(player.home);
        machines.addAll(List.of(player.home, player.bareKey(safe)));
        backups.add(Market.copy(player.home));
        LOTS.forEach(lot -> confirm(lot, NOTHING));
    }

    void live(int steps) throws IOException {
        for (int step = 0; step < steps; step++) {
            int machine = random.nextInt(machines.size());
            Path folder = machines.get(machine);
            switch (random.nextInt(24)) {
                case 0, 1 -> backups.add(Market.copy(folder));
                case 2, 3 -> replace(machine, Market.copy(pick(backups)));
                case 4 -> replace(machine, player.bareKey(safe));
                case 5, 6 -> player.resend(folder);
                case 7, 8 -> player.deliver(1 + random.nextInt(3));
                case 9 -> changeKey();
                case 10 -> postpone();
                case 11 -> again(folder);
                case 12, 13 -> repeat(folder, pick(LOTS));
                case 14, 15 -> checkList(folder, pick(LOTS));
                default -> instruct(folder, pick(LOTS), random.nextInt(5) < 2 ? pick(FAULTS) : Set.of());
            }
        }
        again(pick(machines));
        player.deliver(Integer.MAX_VALUE);
        machines.forEach(player::resend);
        List<String> charged = player.charged();
        LOTS.forEach(lot -> check(lot, charged));
    }

    private void instruct(Path folder, String lot, Set<Fault> faults) {
        boolean clear = mayStand.get(lot).contains(NOTHING);
        boolean places = random.nextInt(6) < (clear ? 5 : 1);
        boolean withdraws = !places && random.nextInt(3) == 0;
        String meant = withdraws ? NOTHING : String.valueOf(++euros);
        String command =
                withdraws ? "withdraw " + lot : (places ? "place --allow unread " : "replace ") + lot + " " + meant;
        Ran ran = run(folder, faults, command, lot);
        if (ran.exit() == Exit.OK.code()) {
            confirm(lot, meant);
            if (places) {
                placed.put(lot, meant);
            }
        } else if (ran.exit() != Exit.BAD_INPUT.code()) {
            assertThat(faults).as(() -> player.story() + "Nothing was wrong").isNotEmpty();
            mayStand.get(lot).add(meant);
        } else if (faults.isEmpty() && mayStand.get(lot).size() == 1) {
            assertThat(places ? !clear : clear && !withdraws)
                    .as(() -> player.story() + "Only a bid beside another, or a change to none, may be refused")
                    .isTrue();
        }
        checkList(pick(machines), lot);
    }

    /** It may say that the bid stands, and may change nothing. */
    private void repeat(Path folder, String lot) {
        String amount = placed.get(lot);
        if (amount != null
                && run(folder, Set.of(), "place " + lot + " " + amount, lot).exit() == 0) {
            check(lot, List.of(lot + " " + amount));
        }
    }

    private void checkList(Path folder, String lot) {
        Ran ran = run(folder, Set.of(), "list --json", lot);
        assertThat(ran.exit()).as(player::story).isZero();
        if (Player.listed(ran, "state", "unconfirmed").stream().noneMatch(bid -> bid.startsWith(lot))) {
            List<String> shown = new ArrayList<>(Player.listed(ran, "state", "acknowledged"));
            shown.addAll(waiting ? Player.listed(ran, "state", "waiting") : List.of());
            check(lot, shown);
        }
    }

    private void check(String lot, List<String> bids) {
        List<String> amounts = bids.stream()
                .filter(bid -> bid.startsWith(lot))
                .map(bid -> bid.substring(lot.length() + 1))
                .toList();
        assertThat(amounts.isEmpty() ? List.of(NOTHING) : amounts)
                .as(() -> player.story() + "What stands on " + lot)
                .hasSize(1)
                .isSubsetOf(mayStand.get(lot));
    }

    private void postpone() {
        player.tell("the auction is postponed");
        player.postpone(Player.LOTS);
        waiting = true;
    }

    private void again(Path folder) {
        if (waiting) {
            assertThat(player.run(folder, "bid again --allow old-key").exit())
                    .as(player::story)
                    .isZero();
            waiting = false;
        }
    }

    /** The exchange does not always follow. */
    private void changeKey() {
        String key = Venue.json(player.run(safe, "account new-key --json").out())
                .path("key")
                .asText();
        if (random.nextBoolean()) {
            player.tell("the exchange changes the key");
            venue.ok("exchange", "change-key", player.name, key, "--planned");
        }
        for (Path folder : machines) {
            player.addKeys(safe, folder);
        }
    }

    private void replace(int machine, Path folder) {
        player.tell(folder + " takes the place of " + machines.get(machine));
        player.addKeys(safe, folder);
        machines.set(machine, folder);
    }

    private void confirm(String lot, String meant) {
        mayStand.put(lot, new LinkedHashSet<>(Set.of(meant)));
    }

    private Ran run(Path folder, Set<Fault> faults, String command, String lot) {
        String auction = lot.equals("west") ? side : player.name;
        return player.run(folder, faults, List.of(("bid " + command + " --auction " + auction).split(" ")));
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
