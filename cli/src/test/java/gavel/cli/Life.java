package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Market.Ran;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.former.AccountFolder;
import gavel.client.former.Bids;
import gavel.client.former.Trader;
import gavel.client.trader.Progress;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Json;
import gavel.protocol.file.KeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One trader who bids, changes, repeats, is killed, backs up, restores and changes keys at random. It believes what it is
 * told, and keeps for each lot the amounts that may stand by that. It never asks for a second bid on a lot. After each
 * step, what the validators hold must be among those amounts.
 */
final class Life {
    static final String DAY = "day";
    static final String SIDE = "side";
    static final List<String> DAY_LOTS = List.of("north", "south");
    static final List<String> SIDE_LOTS = List.of("east");
    static final int DEPOSIT = 500;
    /** One bid on each lot takes it all. */
    static final int FUNDS = 3 * DEPOSIT;

    private static final List<String> LOTS =
            Stream.concat(DAY_LOTS.stream(), SIDE_LOTS.stream()).toList();
    private static final String NOTHING = "";

    private enum Fault {
        NONE,
        NO_QUORUM,
        NO_RECEIPTS,
        NO_COMPARISONS,
        KILLED
    }

    private enum Verb {
        PLACE,
        REPLACE,
        WITHDRAW
    }

    /** @param confirmed the amounts that the folder had then had receipts for */
    private record Backup(Path copy, Set<String> confirmed) {}

    /** @param euros what is to stand */
    private record Order(Verb verb, String lot, String euros, String line) {}

    private final Market market;
    private final Client client;
    private final String account;
    private final Random random;
    private final OpenBook book;
    private final List<String> story = new ArrayList<>();
    private final List<Order> given = new ArrayList<>();
    private final Map<String, AuctionInfo> auctions = new HashMap<>();
    private final Map<String, Set<String>> mayStand = new HashMap<>();
    /** What may be carried over. It differs from the above after a postponement that carried nothing. */
    private final Map<String, Set<String>> lastWords = new HashMap<>();
    /** The changes that this copy of the folder has stored and not seen confirmed. */
    private final Map<String, String> inDoubt = new HashMap<>();
    /** Amounts that were seen to be withdrawn or replaced, and that this copy of the folder knows. */
    private final Set<String> takenBack = new HashSet<>();

    private final Set<String> confirmed = new HashSet<>();
    private final List<SigningKey> newKeys = new ArrayList<>();

    /** The validators' entries in each auction, since the last command. */
    private final Map<String, List<List<OpenBook.Entry>>> seen = new HashMap<>();

    private Path folder;
    private Backup backup;
    private Backup beforeLastPostponement;
    private int keyNumber;
    private int cents = 1_000;

    Life(Market market, Client client, String account, long seed) throws IOException {
        this.market = market;
        this.client = client;
        this.account = account;
        this.random = new Random(new Random(seed).nextLong());
        this.book = new OpenBook(account);
        this.folder = Market.folder.resolve(account);
        this.backup = new Backup(Market.copy(folder), Set.of());
        this.beforeLastPostponement = backup;
        LOTS.forEach(lot -> believe(lot, NOTHING));
        story.add(account + ", with the seed " + seed);
    }

    String account() {
        return account;
    }

    /** Each episode is on one lot, with a backup in it that the trader most likely has to go back to. */
    void live(int episodes) throws IOException {
        findAuctions();
        for (int episode = 0; episode < episodes; episode++) {
            String lot = pick(LOTS);
            if (standing(lot).isEmpty() && random.nextInt(4) > 0) {
                give(newOrder(lot), Fault.NONE);
            }
            if (random.nextInt(3) == 0) {
                give(newOrder(lot), pick(List.of(Fault.values())));
            }
            backUp();
            if (random.nextInt(8) == 0) {
                changeKey();
            }
            for (int orders = 1 + random.nextInt(2); orders > 0; orders--) {
                give(newOrder(lot), random.nextInt(5) == 0 ? pick(List.of(Fault.values())) : Fault.NONE);
            }
            if (random.nextInt(5) > 0) {
                restore(backup);
            }
            act(lot, pick(List.of(Fault.values())));
            if (inDoubt.containsKey(lot) && random.nextBoolean()) {
                resend(auctionName(lot));
            } else {
                act(lot, Fault.NONE);
            }
            recoverKeys();
        }
    }

    private void act(String lot, Fault fault) throws IOException {
        List<Order> earlier =
                given.stream().filter(order -> order.lot().equals(lot)).toList();
        switch (random.nextInt(10)) {
            case 0 -> list(lot);
            case 1, 2 -> resend(auctionName(lot));
            case 3 -> give(earlier.getLast(), fault);
            case 4, 5 -> repeatBid(lot, fault);
            default -> give(newOrder(lot), fault);
        }
    }

    /** One that this copy of the folder knows, as when the day's file is sent again. */
    private void repeatBid(String lot, Fault fault) throws IOException {
        List<Order> known = given.stream()
                .filter(order -> order.lot().equals(lot) && order.verb() == Verb.PLACE)
                .filter(order -> confirmed.contains(order.euros()))
                .toList();
        if (!known.isEmpty()) {
            give(known.getLast(), fault);
        }
    }

    void afterPostponement() throws IOException {
        findAuctions();
        switch (random.nextInt(4)) {
            case 0 -> restore(backup);
            case 1 -> restore(beforeLastPostponement);
            default -> {}
        }
        recoverKeys();
        backUp();
        beforeLastPostponement = backup;
        Ran ran = run("bid again --auction " + DAY);
        boolean carried = ran.exit() == 0 || ran.err().contains("Not placed again");
        for (String lot : DAY_LOTS) {
            Set<String> words = lastWords.get(lot);
            if (!carried || ran.exit() == Exit.BAD_INPUT.code() || ran.err().contains(" on " + lot)) {
                words.add(NOTHING);
            } else if (inDoubt.containsKey(lot) && !ran.err().contains("old copy")) {
                words.retainAll(Set.of(inDoubt.get(lot), NOTHING));
            }
            inDoubt.remove(lot);
            mayStand.put(lot, new HashSet<>(words));
        }
        // A slot names nothing in the new listing.
        given.removeIf(order -> order.verb() != Verb.PLACE);
        checkBook();
        for (String lot : DAY_LOTS) {
            repeatBid(lot, Fault.NONE);
        }
    }

    /** @param bids for each of the account's bids on the lot, the amounts of which one counts */
    void checkStanding(String lot, List<List<String>> bids) {
        List<List<String>> standing =
                bids.stream().filter(amounts -> !amounts.contains(NOTHING)).toList();
        assertThat(standing).as("%s%nthe bids on %s", story(), lot).hasSizeLessThan(2);
        Set<String> amounts = new HashSet<>(standing.isEmpty() ? Set.of(NOTHING) : Set.of());
        (standing.isEmpty() ? bids : standing).forEach(amounts::addAll);
        assertThat(amounts).as("%s%nwhat stands on %s", story(), lot).containsAnyElementsOf(mayStand.get(lot));
    }

    private Order newOrder(String lot) throws IOException {
        cents += 1 + random.nextInt(99);
        String euros = "%d.%02d".formatted(cents / 100, cents % 100);
        String auction = " --auction " + auctionName(lot);
        List<OpenBook.Entry> standing = standing(lot);
        if (random.nextInt(6) < (standing.isEmpty() ? 5 : 1)) {
            String force = random.nextInt(5) == 0 ? "" : " --force";
            return new Order(Verb.PLACE, lot, euros, "bid place " + lot + " " + euros + force + auction);
        }
        String which = standing.isEmpty() || random.nextBoolean()
                ? lot
                : standing.getFirst().slot().toString();
        if (random.nextInt(5) > 1) {
            return new Order(Verb.REPLACE, lot, euros, "bid replace " + which + " " + euros + auction);
        }
        if (random.nextBoolean()) {
            which = "--file "
                    + market.file(
                            account + "-" + cents, "lot,slot\n%s,%s\n".formatted(lot, which.equals(lot) ? "" : which));
        }
        return new Order(Verb.WITHDRAW, lot, NOTHING, "bid withdraw " + which + auction);
    }

    private void give(Order order, Fault fault) throws IOException {
        given.add(order);
        story.add("with the fault " + fault + ":");
        String lot = order.lot();
        int files = storeFiles(lot).size();
        Supplier<Ran> command = () -> run(order.line());
        Ran ran = switch (fault) {
            case NONE, KILLED -> command.get();
            case NO_QUORUM -> Market.weather.withoutQuorum(command);
            case NO_RECEIPTS -> Market.weather.withoutReceipts(command);
            // A forced bid would wait half a minute for one.
            case NO_COMPARISONS ->
                order.line().contains("--force")
                        ? Market.weather.withoutQuorum(command)
                        : Market.weather.withoutComparisons(command);
        };
        book.read(client, folder, auctions.get(auctionName(lot)));
        if (fault == Fault.KILLED && ran.exit() == 0 && storeFiles(lot).size() > files + 1) {
            Files.delete(storeFiles(lot).getLast());
            doubt(order);
        } else if (ran.exit() == 0) {
            if (order.verb() == Verb.PLACE) {
                assertThat(takenBack).as("%s%nwhat was taken back", story()).doesNotContain(order.euros());
            } else if (mayStand.get(lot).size() == 1) {
                takenBack.addAll(mayStand.get(lot));
            }
            takenBack.remove(order.euros());
            takenBack.retainAll(confirmed);
            confirmed.add(order.euros());
            believe(lot, order.euros());
        } else if (ran.exit() == Exit.BAD_INPUT.code()) {
            if (order.line().contains(" " + lot + " ") && ran.err().matches("(?s).*(no bid has|bid is withdrawn).*")) {
                assertThat(standing(lot)).as("%s%nthe bids on %s", story(), lot).isEmpty();
            }
        } else {
            doubt(order);
            if (order.verb() != Verb.PLACE && ran.toString().matches("(?s).*(: unconfirmed\n|no receipt yet).*")) {
                inDoubt.put(lot, order.euros());
            }
        }
        checkBook();
    }

    private void resend(String auction) {
        story.add("resends in " + auction);
        seen.clear();
        Bids bids = new Trader(client, AccountFolder.open(folder)).bids(auctions.get(auction));
        try {
            Market.weather.calmly(() -> {
                bids.resend(Progress.NONE);
                return bids;
            });
        } catch (ClusterException e) {
            story.add("    " + e.getMessage());
            return;
        }
        book.read(client, folder, auctions.get(auction));
        if (!bids.hasUnfinished()) {
            Map.copyOf(inDoubt).forEach((lot, euros) -> {
                // A replacement does not bring a withdrawn bid back beside another.
                if (auctionName(lot).equals(auction) && onLot(lot).size() < 2) {
                    believe(lot, euros);
                }
            });
        }
        checkBook();
    }

    private void list(String lot) {
        String auction = auctionName(lot);
        Ran ran = run("bid list --json --auction " + auction);
        if (ran.exit() == 0 && !ran.out().contains("unconfirmed")) {
            List<String> shown = Json.decode(JsonNode.class, ran.out())
                    .valueStream()
                    .filter(bid -> bid.path("lot").asText().equals(lot)
                            && bid.path("state").asText().equals("acknowledged"))
                    .map(bid -> bid.path("slot").asText())
                    .toList();
            assertThat(standing(lot).stream().map(entry -> entry.slot().toString()))
                    .as("%s%nthe slots on %s", story(), lot)
                    .containsAll(shown);
        }
    }

    private void backUp() throws IOException {
        story.add("backs up");
        backup = new Backup(Market.copy(folder), Set.copyOf(confirmed));
    }

    private void restore(Backup from) throws IOException {
        story.add(from.equals(backup) ? "restores the last backup" : "restores an older backup");
        backup = from;
        folder = Market.copy(from.copy());
        inDoubt.clear();
        confirmed.retainAll(from.confirmed());
        takenBack.retainAll(confirmed);
    }

    /** From a safe, so that no life ends with the loss of a key. */
    private void recoverKeys() {
        List<VerifyingKey> own = AccountFolder.open(folder).keys().stream()
                .map(SigningKey::verifyingKey)
                .toList();
        newKeys.stream()
                .filter(key -> !own.contains(key.verifyingKey()))
                .forEach(key -> KeyFile.write(folder.resolve("key-" + 100 * ++keyNumber + ".json"), key));
    }

    /** The exchange does not always follow. */
    private void changeKey() {
        String key = Json.decode(JsonNode.class, run("account new-key --json").out())
                .path("key")
                .asText();
        newKeys.add(AccountFolder.open(folder).keys().getFirst());
        if (random.nextBoolean()) {
            story.add("the exchange changes the key");
            market.ok("exchange change-key %s %s", account, key);
        }
    }

    private void believe(String lot, String euros) {
        mayStand.put(lot, new HashSet<>(Set.of(euros)));
        lastWords.put(lot, new HashSet<>(Set.of(euros)));
        inDoubt.remove(lot);
    }

    private void doubt(Order order) {
        mayStand.get(order.lot()).add(order.euros());
        lastWords.get(order.lot()).add(order.euros());
        if (order.verb() != Verb.PLACE) {
            takenBack.remove(order.euros());
        }
        inDoubt.remove(order.lot());
    }

    private void checkBook() {
        auctions.values().forEach(auction -> book.read(client, folder, auction));
        for (String lot : LOTS) {
            checkStanding(
                    lot,
                    onLot(lot).stream()
                            .map(bid -> bid.stream().map(OpenBook.Entry::euros).toList())
                            .toList());
        }
    }

    private List<OpenBook.Entry> standing(String lot) {
        return onLot(lot).stream()
                .filter(bid -> bid.stream().noneMatch(entry -> NOTHING.equals(entry.euros())))
                .flatMap(List::stream)
                .toList();
    }

    private List<List<OpenBook.Entry>> onLot(String lot) {
        int position = (DAY_LOTS.contains(lot) ? DAY_LOTS : SIDE_LOTS).indexOf(lot);
        return seen
                .computeIfAbsent(
                        auctionName(lot), name -> Market.weather.calmly(() -> book.latest(client, auctions.get(name))))
                .stream()
                .filter(bid -> bid.getFirst().lot() == position)
                .toList();
    }

    private void findAuctions() {
        for (String name : List.of(DAY, SIDE)) {
            auctions.put(name, Futures.await(client.reader().auction(name)));
            book.read(client, folder, auctions.get(name));
            seen.remove(name);
        }
    }

    private List<Path> storeFiles(String lot) {
        Path store = folder.resolve("bids")
                .resolve(auctions.get(auctionName(lot)).id().toString());
        return Stream.iterate(1, number -> number + 1)
                .map(number -> store.resolve(number + ".bids"))
                .takeWhile(Files::exists)
                .toList();
    }

    private Ran run(String line) {
        Ran ran = Market.weather.calmly(() -> market.run(line + " --account %s", folder));
        seen.clear();
        story.add(line + "\n    " + (ran.out() + ran.err()).replace("\n", "\n    ") + "exit " + ran.exit());
        assertThat(ran.exit()).as(story()).isNotEqualTo(Exit.BUG.code());
        return ran;
    }

    private String story() {
        return String.join("\n", story);
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    private static String auctionName(String lot) {
        return DAY_LOTS.contains(lot) ? DAY : SIDE;
    }
}
