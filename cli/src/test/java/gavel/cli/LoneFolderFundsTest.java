package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Weather.Fault;
import gavel.cli.Weather.Held;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Consent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Progress;
import gavel.client.trader.Put;
import gavel.client.trader.Request;
import gavel.client.trader.Slip;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Accounts with one folder each try to spend their funds twice, in two auctions, while some of their entries and commits are held
 * up. Any of those then arrive, and the real tally must find every bid funded.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoneFolderFundsTest {
    private static final int ACCOUNTS = 40;
    private static final Consent ANY_DEPOSIT = Consent.of(Slip.Kind.DEPOSIT);
    private static final List<String> BORDERS = List.of("DE>FR", "DE>FR", "FR>DE");

    private final Random random = new Random(1);
    private final Set<Held> held = new CopyOnWriteArraySet<>();
    private final Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
    private Venue venue;

    private record Day(AuctionInfo auction, boolean hasLimit) {}

    private record Account(AccountFolder folder, List<String> story) {}

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @ParameterizedTest
    @CsvSource({"deposit,limit", "limit,deposit"})
    void noBidEndsUnfunded(String earlier, String later) {
        List<Account> accounts = IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> AccountFolder.open(venue.enrol("firm" + i, 1_000)))
                .map(folder -> new Account(folder, new ArrayList<>()))
                .toList();
        Day first = list("first", close, earlier, accounts);
        Day second = list("second", close.plus(Duration.ofHours(1)), later, accounts);

        for (Account account : accounts) {
            Day usual = random.nextBoolean() ? first : second;
            give(account, usual, Set.of(), new Request.Book(List.of(wish(account, usual, 0, 900))));
            for (int step = random.nextInt(2, 6); step > 0; step--) {
                Day day = random.nextInt(4) > 0 ? usual : random.nextBoolean() ? first : second;
                Request request = request(account, day, step == 1 ? 0 : random.nextInt(4));
                Set<Fault> holdUp =
                        request instanceof Request.Puts ? Set.of(Fault.HELD) : Set.of(Fault.HELD, Fault.COMMIT);
                give(account, day, random.nextInt(3) > 0 ? holdUp : Set.of(), request);
            }
        }
        for (Held entry : held) {
            if (random.nextInt(4) > 0) {
                var bidding =
                        venue.client().bidding(entry.auction(), second.auction().closeNs(), 0);
                var _ = Futures.await(bidding.post(1, entry.entry()));
            }
        }
        List<Trader> programs = accounts.stream()
                .map(account -> new Trader(venue.newClient(), account.folder()))
                .toList();
        programs.forEach(program -> program.bids(second.auction())
                .put(List.of(Put.withdrawal(program.name() + "-0", "9")), Consent.NONE)
                .join());
        venue.advanceTo(close);
        AuctionInfo settled =
                Futures.await(venue.client().reader().end(first.auction().id()));
        for (int i = 0; i < ACCOUNTS; i++) {
            var _ = programs.get(i).awards(settled);
            List<Put> more = List.of(Put.bid(wish(accounts.get(i), second, 2, 900)));
            var _ = programs.get(i)
                    .bids(second.auction())
                    .put(more, ANY_DEPOSIT)
                    .handle((_, _) -> true)
                    .join();
        }
        venue.advanceTo(close.plus(Duration.ofHours(1)));

        List<RevealedRow> rows = Stream.of(first, second).flatMap(this::rows).toList();
        assertThat(rows).filteredOn(row -> row.status() == Status.WON).hasSizeGreaterThan(ACCOUNTS / 2);
        assertThat(accounts)
                .filteredOn(account -> rows.stream()
                        .anyMatch(row -> row.status() == Status.UNFUNDED
                                && row.account().equals(account.folder().name())))
                .map(Account::story)
                .isEmpty();
    }

    /** Each account has lots of its own, so that it is charged for every bid that stands. */
    private Day list(String name, Instant closes, String collateral, List<Account> accounts) {
        String lots = accounts.stream()
                .flatMap(account -> IntStream.range(0, BORDERS.size())
                        .mapToObj(i -> "%s,1,%s%n".formatted(lot(account, i), BORDERS.get(i))))
                .collect(Collectors.joining("", "lot,reserve,border\n", ""));
        venue.ok("exchange", "list", venue.file(lots), "--name", name, "--close", closes, "--collateral", collateral);
        return new Day(Futures.await(venue.client().reader().auction(name)), collateral.equals("limit"));
    }

    private Request request(Account account, Day day, int kind) {
        int lot = random.nextInt(BORDERS.size());
        List<Wish> rows = List.of(wish(account, day, lot, random.nextInt(3) > 0 ? 850 : 400));
        return switch (kind) {
            case 0 -> new Request.Puts(List.of(Put.bid(rows.getFirst())));
            case 1 -> new Request.BorderBook(Set.of(BORDERS.get(lot)), rows);
            case 2 -> new Request.BorderBook(Set.copyOf(BORDERS), rows);
            default -> new Request.Book(rows);
        };
    }

    private void give(Account account, Day day, Set<Fault> faults, Request request) {
        String answer = venue.weather.with(faults, held::addAll, () -> {
            try (Client client = venue.newClient()) {
                return new Trader(client, account.folder())
                        .bids(day.auction()).send(request, ANY_DEPOSIT, Progress.NONE).rows().stream()
                                .map(row -> "%s %s %s"
                                        .formatted(row.step(), row.step().amount(), row.verdict()))
                                .toList()
                                .toString();
            } catch (NothingSent e) {
                assertThat(e).hasMessageContaining(" free");
                return "stopped";
            }
        });
        account.story()
                .add("%s %s %s: %s"
                        .formatted(
                                day.auction().name(), faults, request.getClass().getSimpleName(), answer));
    }

    private Stream<RevealedRow> rows(Day day) {
        Reader reader = venue.client().reader();
        AuctionInfo auction = Futures.await(reader.end(day.auction().id()));
        return IntStream.range(0, auction.lots())
                .mapToObj(lot -> Futures.await(reader.rows(Futures.await(reader.lot(auction.id(), lot)))))
                .flatMap(List::stream);
    }

    private static Wish wish(Account account, Day day, int lot, int euros) {
        Money amount = new Money(100L * euros);
        return Wish.of(lot(account, lot), amount, Optional.of(amount).filter(_ -> !day.hasLimit()), "");
    }

    private static String lot(Account account, int number) {
        return account.folder().name() + "-" + number;
    }
}
