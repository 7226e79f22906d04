package gavel.cli.trade;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.trader.BidName;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Plan;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that place bids. */
abstract class Placing extends Sending {
    @Mixin
    private Allowances allowances;

    @Override
    final Consent consent() {
        return allowances.consent();
    }

    /** Names the bids that were left out, and returns what came of the others. */
    final Outcome withoutLeftOut(Outcome outcome) {
        Map<Boolean, List<Outcome.Row>> byLeftOut =
                outcome.rows().stream().collect(Collectors.groupingBy(row -> row.verdict() == Verdict.LEFT_OUT));
        byLeftOut.getOrDefault(true, List.of()).forEach(row -> note(leftOut(row.step())));
        return new Outcome(outcome.auction(), byLeftOut.getOrDefault(false, List.of()), outcome.caveats());
    }

    private String leftOut(Plan.Step step) {
        return "Not placed again: %s%s: %s.%s"
                .formatted(
                        BidRow.named(step),
                        step.reference().isEmpty() ? "" : " (" + step.reference() + ")",
                        step.whyLeftOut().orElse("you left it out"),
                        step.slips().stream()
                                .filter(slip -> !consent().covers(slip))
                                .map(slip -> " " + Allowances.remedy(slip) + ".")
                                .collect(Collectors.joining()));
    }

    /** @param what says what the counted bids are, since the auction may have others */
    final void printAll(Outcome all, TableOptions table, Function<List<OwnBid>, String> what) {
        Outcome outcome = withoutLeftOut(all);
        String repeats = outcome.repeats() == 0
                ? ""
                : " " + outcome.repeats() + " had been given before, and none was placed twice.";
        String summary = opening(all) + "In " + outcome.auction().name() + ", " + what.apply(outcome.bids()) + ".";
        printTable(outcome, table, new Sent(outcome), summary + repeats);
    }

    @Command(
            name = "place",
            description = "Seal one bid on this machine, send it, and verify its receipt.",
            footer = "  gavel bid place north-1 1234.50 --deposit 5000 --account hydro --auction 2027-03-01")
    static final class One extends Placing {
        @Parameters(index = "0", paramLabel = "LOT", description = "As 'gavel auction lots' names it.")
        private String lot;

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "Such as 1234.50 or 1234,50.")
        private Money amount;

        @Mixin
        private BidOptions bid;

        @Override
        Request request(Trader trader) {
            return new Request.Place(List.of(bid.wish(lot, amount)));
        }

        @Override
        void report(Client client, Outcome outcome) {
            Outcome given = withoutLeftOut(outcome);
            if (given.bids().isEmpty()) {
                tell(outcome.caveats());
                throw new Failure(
                        Exit.FAILED,
                        given.rows().stream()
                                .flatMap(row -> row.why().stream())
                                .map(why -> ": " + why)
                                .collect(Collectors.joining("", "nothing was placed", "")));
            }
            printOne(outcome);
            if (outcome.repeats() > 0) {
                note("This bid had been given before, and was not placed twice. "
                        + "For a second one, give a free --line and --further.");
            }
        }
    }

    @Command(
            name = "send",
            description = "Place every bid in a CSV or xlsx file. If any row has a mistake, none is sent.",
            footer = "  gavel bid send bids.xlsx --account hydro --auction 2027-03-01")
    static final class File extends FromFile {
        @Override
        Request request(Trader trader) {
            trader.warmUp();
            return new Request.Place(wishes(trader, Wish.FILE));
        }

        @Override
        void print(Outcome outcome) {
            printAll(outcome, table, BidRow::tally);
        }
    }

    @Command(
            name = "set",
            description = "Make the account's bids equal to a CSV or xlsx file, all or nothing. "
                    + "It withdraws every bid that the file lacks, so a file with only its headings withdraws all.",
            footer = "  gavel bid set book.csv --account hydro --auction 2027-03-01")
    static final class Book extends FromFile {
        /** What a script gets. The bids include those that the book withdrew. */
        record Booked(
                List<BidRow> bids,
                long added,
                long changed,
                long unchanged,
                long withdrawn,
                Optional<Digest> commit,
                Optional<String> doubt) {}

        @Option(
                names = "--border",
                paramLabel = "NAME",
                description = "Set only the bids on this border, and leave all others alone. It may be repeated.")
        private Set<String> borders = Set.of();

        @Override
        Request request(Trader trader) {
            List<Wish> wishes = wishes(trader, Wish.BOOK);
            return borders.isEmpty() ? new Request.Book(wishes) : new Request.BorderBook(borders, wishes);
        }

        @Override
        void print(Outcome outcome) {
            Booked booked = new Booked(
                    BidRow.of(outcome.bids()),
                    count(outcome, Plan.Action.PLACE),
                    count(outcome, Plan.Action.REPLACE),
                    count(outcome, Plan.Action.KEEP),
                    count(outcome, Plan.Action.WITHDRAW),
                    outcome.commit(),
                    outcome.caveats().doubt());
            boolean isSet = outcome.rows().stream().noneMatch(Outcome.Row::isAmiss)
                    && booked.doubt().isEmpty();
            String summary = (isSet
                            ? "In %s, the book is set: %d added, %d changed, %d unchanged, %d withdrawn."
                            : opening(outcome)
                                    + "In %s, the book is not confirmed as you sent it. It was to add %d, change %d, keep %d and withdraw %d.")
                    .formatted(
                            outcome.auction().name(),
                            booked.added(),
                            booked.changed(),
                            booked.unchanged(),
                            booked.withdrawn());
            printTable(
                    outcome,
                    table,
                    booked,
                    summary
                            + booked.commit()
                                    .map(slot -> "%nslot %s".formatted(slot))
                                    .orElse(""));
        }

        private static long count(Outcome outcome, Plan.Action action) {
            return outcome.rows().stream()
                    .filter(row -> row.step().action() == action)
                    .count();
        }
    }

    @Command(
            name = "again",
            description = "Place the bids that wait after a postponement, as they were. It is safe from any machine. "
                    + "First place those whose amounts you want to change, and withdraw those that you no longer want.",
            footer = "  gavel bid again --except north-1 --account hydro --auction 2027-03-01")
    static final class Again extends Placing {
        @Option(
                names = "--except",
                paramLabel = "BID",
                description = "Leave this bid waiting. To drop it for good, withdraw it. " + BidCommand.WHICH)
        private List<String> except = List.of();

        @Mixin
        private TableOptions table;

        @Override
        Request request(Trader trader) {
            return new Request.Again(except.stream().map(BidName::of).toList());
        }

        @Override
        void report(Client client, Outcome outcome) {
            if (outcome.rows().isEmpty()) {
                note("No bid was waiting. Only those in cancelled listings of this name do.");
            }
            if (outcome.rows().stream().anyMatch(row -> row.step().action() == Plan.Action.CARRY)) {
                note(("A cancelled listing's bids are never opened, but after its close they are safe from only %s "
                                + "acting together, not %d. To change an amount, use 'gavel bid replace'.")
                        .formatted(
                                Words.count(client.cluster().overlap() - 1, "validator"),
                                client.cluster().quorum() - 1));
            }
            printAll(
                    outcome,
                    table,
                    bids -> bids.isEmpty() ? "nothing was sent again" : "sent again, " + BidRow.tally(bids));
        }
    }
}
