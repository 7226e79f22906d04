package gavel.cli;

import static gavel.cli.Intent.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One trader who bids, changes, repeats, backs up, restores and changes keys at random, from two machines and through
 * outages, thefts and postponements. Each answer, and the result, must agree with the {@link Intent} of each bid.
 */
final class Life {
    private static final List<Set<Fault>> FAULTS = List.of(
            Set.of(Fault.HELD), Set.of(Fault.NO_READ_BACK), Set.of(Fault.UNLISTED, Fault.HELD), Set.of(Fault.OUTAGE));

    private static final Set<String> COMPETING_OR_ENDED = Set.of("acknowledged", "replaced", "withdrawn");

    private final Intent main = new Intent("north", "");
    private final Intent aside = new Intent("west", "");

    /** These two are placed only by the morning's file. */
    private final List<Intent> pair = List.of(new Intent("south", "low"), new Intent("south", "high"));

    private final List<Intent> bids =
            Stream.concat(Stream.of(main, aside), pair.stream()).toList();

    private final Venue venue;
    private final Player player;
    private final Random random;
    private final String side;
    private final List<Path> machines = new ArrayList<>();
    private final List<Path> backups = new ArrayList<>();

    /** Every key so far, as in a safe. */
    private final Path safe;

    private boolean cancelled;

    /** Whether the next listing will take another key than this one. */
    private boolean keyChanged;

    private int euros = 10;

    Life(Venue venue, long seed) throws IOException {
        this.venue = venue;
        this.random = new Random(new Random(seed).nextLong());
        Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
        // The bids' deposits take all the funds.
        this.player = new Player(venue, "life-" + seed, 500 * bids.size(), close);
        this.side = player.listSide();
        this.safe = Market.copy(player.home);
        machines.addAll(List.of(player.home, player.bareKey(safe)));
        backups.add(Market.copy(player.home));
        pair.forEach(bid -> bid.placed = nextAmount());
    }

    void live(int steps) throws IOException {
        for (int step = 0; step < steps; step++) {
            int machine = random.nextInt(machines.size());
            Path folder = machines.get(machine);
            Set<Fault> faults = random.nextInt(5) < 2 ? pick(FAULTS) : Set.of();
            switch (random.nextInt(32)) {
                case 0 -> backUp(folder);
                case 1 -> replace(machine, pick(backups));
                case 2 -> replace(machine, safe);
                case 3, 4 -> player.resend(folder);
                case 5, 6 -> player.deliver(1 + random.nextInt(3));
                case 7, 8 -> changeKey();
                case 9 -> revoke(folder);
                case 10 -> cancel();
                case 11, 12 -> postpone();
                case 13, 14 -> again(folder);
                case 15 -> repeat(folder, pick(List.of(main, aside)));
                case 16, 17, 18 -> sendFile(folder, faults);
                case 19 -> checkList(folder, pick(bids));
                default -> instruct(folder, pick(bids), faults);
            }
        }
        if (cancelled) {
            postpone();
        }
        again(pick(machines));
        player.deliver(Integer.MAX_VALUE);
        machines.forEach(player::resend);
        List<String> charged = player.charged();
        bids.forEach(bid -> check(bid, charged));
        assertThat(charged)
                .as(player::story)
                .noneMatch(bid -> bid.contains("unfunded"))
                .allMatch(offer ->
                        bids.stream().anyMatch(bid -> !bid.among(List.of(offer)).isEmpty()));
    }

    private void instruct(Path folder, Intent bid, Set<Fault> faults) {
        boolean clear = bid.mayStand().contains(NOTHING);
        boolean places = bid.sole && random.nextInt(6) < (clear ? 5 : 1);
        boolean withdraws = !places && random.nextInt(3) == 0;
        String meant = withdraws ? NOTHING : nextAmount();
        String name = bid.sole && random.nextBoolean() ? bid.lot : bid.name();
        String command =
                withdraws ? "withdraw " + name : places ? placing(bid, meant) : "replace " + name + " " + meant;
        boolean clearSky = faults.isEmpty() && isOpen(bid);
        Ran ran = run(folder, faults, command, bid);
        boolean foundNone =
                withdraws && ran.exit() == Exit.FAILED.code() && ran.out().contains("found no bid");
        if (!isOpen(bid)) {
            expect(ran.exit() != Exit.OK.code() && !mayHaveStored(ran), "A cancelled listing refuses everything");
        } else if (ran.exit() == Exit.OK.code() || foundNone) {
            expect(!foundNone || clear, "It had a bid");
            bid.confirm(meant);
            if (places) {
                bid.placed = meant;
                bid.reference = "r" + meant;
                bid.wasPlaced = true;
            }
        } else if (mayHaveStored(ran)) {
            expect(!clearSky, "Nothing was wrong");
            // A replacement brings no bid back, whatever its sender could read.
            if (places || !bid.mayStand().equals(Set.of(NOTHING))) {
                bid.give(meant);
            }
            bid.reference = places ? "" : bid.reference;
        } else if (clearSky && bid.mayStand().size() == 1) {
            expect(
                    places ? !clear && !bid.waits : clear || (bid.waits && !withdraws),
                    "Only a bid beside one that stands, or a change to none, may be refused");
        }
        checkList(pick(machines), bid);
    }

    /** It may say that the bid stands, and may change nothing. */
    private void repeat(Path folder, Intent bid) {
        if (bid.wasPlaced
                && run(folder, Set.of(), placing(bid, bid.placed), bid).exit() == Exit.OK.code()) {
            check(bid, List.of(bid.lot + " " + bid.placed));
        }
    }

    /** It places what has never been placed, and brings nothing back. */
    private void sendFile(Path folder, Set<Fault> faults) {
        Path file = venue.file(pair.stream()
                .map(bid -> String.join(",", bid.lot, bid.placed, bid.reference))
                .collect(Collectors.joining("\n", "lot,amount,reference\n", "\n")));
        Ran ran = run(folder, faults, "send " + file, pair.getFirst());
        for (Intent bid : pair) {
            if (!bid.wasPlaced && mayHaveStored(ran)) {
                bid.give(bid.placed);
            }
            if (ran.exit() == Exit.OK.code() && ran.out().contains("2 acknowledged")) {
                check(bid, List.of(bid.lot + " " + bid.placed));
                bid.acknowledge();
            }
        }
        checkList(pick(machines), pick(pair));
    }

    private void checkList(Path folder, Intent bid) {
        Ran ran = run(folder, Set.of(), "list --json", bid);
        List<String> states = Venue.json(ran.out()).findValuesAsText("state");
        Set<Exit> due;
        if (states.contains("unconfirmed")) {
            due = Set.of(Exit.UNAVAILABLE);
        } else if (states.contains("waiting")) {
            due = Set.of(Exit.FAILED);
        } else {
            // A void bid stays in the list after a later instruction has made it past.
            due = COMPETING_OR_ENDED.containsAll(states) ? Set.of(Exit.OK) : Set.of(Exit.OK, Exit.FAILED);
        }
        assertThat(due).as(player::story).map(Exit::code).contains(ran.exit());
        List<String> standing = Player.listed(ran, "state", "acknowledged");
        boolean inDoubt = !bid.among(Player.listed(ran, "state", "unconfirmed")).isEmpty();
        if (!bid.among(standing).isEmpty() || !(inDoubt || bid.waits)) {
            check(bid, standing);
        }
    }

    private void check(Intent bid, List<String> standing) {
        List<String> amounts = bid.among(standing);
        assertThat(amounts.isEmpty() ? List.of(NOTHING) : amounts)
                .as(() -> player.story() + "What stands of " + bid.name())
                .hasSize(1)
                .isSubsetOf(bid.mayStand());
    }

    private void cancel() {
        if (!cancelled) {
            player.tell("the auction is cancelled");
            venue.ok("exchange", "cancel", player.auction().id(), "--reason", "Fog");
            cancelled = true;
            bids.stream().filter(bid -> bid != aside).forEach(bid -> bid.waits = true);
        }
    }

    private void postpone() {
        cancel();
        player.tell("the auction is listed again");
        player.postpone(Player.LOTS);
        cancelled = false;
        if (keyChanged) {
            bids.stream().filter(bid -> bid != aside).forEach(Intent::startAfresh);
            keyChanged = false;
        }
    }

    private void again(Path folder) {
        if (!cancelled) {
            Ran ran = player.run(folder, "bid again");
            expect(ran.exit() == Exit.OK.code() || ran.err().contains("place it anew"), "No bid was void");
            bids.forEach(bid -> bid.waits = false);
        }
    }

    /** The exchange does not always follow. */
    private void changeKey() {
        String key = newKey();
        if (random.nextInt(4) > 0) {
            player.tell("the exchange changes the key");
            venue.ok("exchange", "change-key", player.name, key, "--planned");
            keyChanged = true;
        }
    }

    private void revoke(Path folder) throws IOException {
        Intent robbed = pick(bids);
        if (random.nextBoolean() && isOpen(robbed)) {
            player.tell("a thief has a copy of " + folder);
            run(Market.copy(folder), Set.of(), "replace " + robbed.name() + " " + nextAmount(), robbed);
        }
        String key = newKey();
        player.tell("the exchange revokes the key");
        venue.ok("exchange", "change-key", player.name, key, "--revoke");
        bids.stream().filter(this::isOpen).forEach(Intent::startAfresh);
        keyChanged = cancelled;
    }

    private String newKey() {
        Ran made = player.run(safe, "account new-key --json");
        machines.forEach(folder -> player.addKeys(safe, folder));
        return Venue.json(made.out()).path("key").asText();
    }

    private void backUp(Path folder) throws IOException {
        backups.add(Market.copy(folder));
        player.tell(backups.getLast() + " is a backup of " + folder);
    }

    private void replace(int machine, Path source) throws IOException {
        Path folder = Market.copy(source);
        player.tell(folder + " is restored from " + (source.equals(safe) ? "the keys" : source));
        player.addKeys(safe, folder);
        machines.set(machine, folder);
    }

    private static String placing(Intent bid, String amount) {
        return "place %s %s --reference r%s".formatted(bid.lot, amount, amount);
    }

    private boolean isOpen(Intent bid) {
        return bid == aside || !cancelled;
    }

    private static boolean mayHaveStored(Ran ran) {
        return ran.exit() != Exit.BAD_INPUT.code() && !ran.err().matches("(?s).*(nothing was sent|was cancelled:).*");
    }

    private void expect(boolean fact, String otherwise) {
        assertThat(fact).as(() -> player.story() + otherwise).isTrue();
    }

    private Ran run(Path folder, Set<Fault> faults, String command, Intent bid) {
        String auction = bid == aside ? side : player.name;
        return player.run(folder, faults, List.of(("bid " + command + " --auction " + auction).split(" ")));
    }

    private String nextAmount() {
        return String.valueOf(++euros);
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
