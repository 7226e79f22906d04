package gavel.cli.rehearsal;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.rehearsal.files.CsvReader;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.MarketDays;
import gavel.rehearsal.workload.RealTraders;
import gavel.rehearsal.workload.Recipe;
import gavel.rehearsal.workload.Scenario;
import gavel.rehearsal.workload.StandardDay;
import gavel.rehearsal.workload.VanishingTenth;
import gavel.rehearsal.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "workload",
        description = "Write the standard day, at any scale, for gavel rehearse.",
        footer = "  gavel workload day --scale 0.05 --faults kill_spare")
public final class WorkloadCommand extends Action {
    private static final int MOST_GREEDY = 1_000;

    @Parameters(paramLabel = "DIR", description = "The folder to write.")
    private Path dir;

    @Option(names = "--scale", description = "1 is 1.5 million bids, 40,000 accounts and 2,000 lots. Default: 1.")
    private double scale = 1;

    @Option(names = "--accounts", paramLabel = "N", description = "How many accounts bid. Default: as the scale gives.")
    private @Nullable Integer accounts;

    @Mixin
    private ClusterSize size = new ClusterSize();

    @Option(names = "--seed", description = "Make the same day again. Default: a new one.")
    private long seed = new SecureRandom().nextLong(1L << 53);

    @Option(names = "--faults", paramLabel = "NAME", description = "A fault schedule: ${COMPLETION-CANDIDATES}.")
    private Scenario scenario = Scenario.CALM;

    @Option(
            names = "--vanish-tenth",
            paramLabel = "SHARDS",
            description =
                    "Silence a tenth of the machines of so many shards, with the log's leader, 1 s before the close.")
    private @Nullable Integer vanishingShards;

    @Option(
            names = "--short-by",
            paramLabel = "MACHINES",
            description = "With that, leave one shard so far below its quorum, for spares to mend. Default: 0.")
    private int shortBy;

    @Option(names = "--seconds", description = "How long bidding lasts. Default: ${DEFAULT-VALUE}.")
    private int seconds = Recipe.STANDARD_BIDDING_MS / 1000;

    @Option(names = "--steady", description = "Send the bids at one rate, with no rush.")
    private boolean steady;

    @Option(
            names = "--burst",
            paramLabel = "BIDS",
            description = "Add an account that sends this many bids in one instant.")
    private int burst;

    @Option(
            names = "--flood",
            paramLabel = "RATE",
            description = "Add an account that sends this many forged bids in each of the last 10 seconds.")
    private int flood;

    @Option(
            names = "--greedy",
            paramLabel = "ACCOUNTS",
            description = "Add accounts that send bids with no deposit to every validator at once.")
    private int greedy;

    @Option(names = "--greedy-funds", paramLabel = "CENTS", description = "What each of those has. Default: 0.")
    private long greedyFunds;

    @Option(
            names = "--greedy-bids",
            paramLabel = "BIDS",
            description = "How many each sends. Default: ${DEFAULT-VALUE}.")
    private int greedyBids = 200_000;

    @Option(
            names = "--greedy-seconds",
            paramLabel = "SECONDS",
            description = "How long before the close they begin. Default: when bidding does.")
    private int greedySeconds = Integer.MAX_VALUE;

    @Option(
            names = "--amend",
            paramLabel = "PERCENT",
            description =
                    "Make this share of the rows re-price, repeat or withdraw a bid. Default: 0, or 20 with --real.")
    private @Nullable Double amendPercent;

    @Option(
            names = "--late",
            paramLabel = "PERCENT",
            description = "Send this share of the rows after the close, nine tenths of them in the first second.")
    private @Nullable Double latePercent;

    @Option(
            names = "--real",
            description =
                    "Have every account run the product's own trader: as a program, with a desk, or by cold commands.")
    private boolean real;

    @Option(
            names = "--unopenable",
            paramLabel = "PERCENT",
            description =
                    "Make this share of the bids unopenable: well signed and proved, with a body that does not decrypt.")
    private double unopenablePercent;

    @Option(
            names = "--recipe-only",
            description = "Leave bids.csv out. The rehearsal then makes the bids from the seed.")
    private boolean recipeOnly;

    @Option(names = "--megawatts", description = "Sell each lot by the megawatt, for a quarter of an hour.")
    private boolean megawatts;

    @Option(
            names = "--books",
            paramLabel = "ROWS",
            description =
                    "The same, with desks that send all bids as whole books of so many rows, under a credit limit.")
    private @Nullable Integer bookRows;

    @Override
    protected Exit run() throws IOException {
        if (shortBy != 0 && vanishingShards == null) {
            throw new IllegalArgumentException("--short-by goes with --vanish-tenth");
        }
        Recipe recipe = new Recipe(
                scale,
                seed,
                Math.clamp(seconds * 1000L, 0, Integer.MAX_VALUE),
                steady,
                burst,
                flood,
                amendPercent != null ? amendPercent : real ? RealTraders.AMEND_PERCENT : 0,
                unopenablePercent,
                accounts,
                latePercent);
        Workload bare = market(StandardDay.make(recipe, size.validators, size.threshold(), scenario));
        Workload day = (real ? RealTraders.of(bare, seed) : bare).plusAccounts(greedy, greedyAccount());
        Workload workload = vanishingShards == null
                ? day
                : day.plusFaults(VanishingTenth.faults(day.day(), vanishingShards, shortBy, seed));
        if (recipeOnly) {
            workload.writeWithoutBids(dir);
        } else {
            workload.write(dir);
        }
        print(
                JsonFiles.MAPPER.valueToTree(workload.day()),
                out -> out.printf(
                        "Wrote %s: %,d bids from %,d accounts on %,d lots, %d faults, seed %d.%n",
                        dir,
                        bookRows == null ? recipe.bids() : workload.check(),
                        workload.accounts().size(),
                        workload.lots().size(),
                        workload.faults().size(),
                        seed));
        return Exit.OK;
    }

    private Workload market(Workload whole) {
        if (bookRows == null && !megawatts) {
            return whole;
        }
        if (real && bookRows != null) {
            throw new IllegalArgumentException("a real day has no books, so leave --real or --books out");
        }
        if (recipeOnly) {
            throw new IllegalArgumentException("a day of megawatts has no recipe, so leave --recipe-only out");
        }
        return bookRows == null ? MarketDays.ofSingleBids(whole) : MarketDays.ofBooks(whole, bookRows);
    }

    private AccountRow greedyAccount() {
        if (greedy < 0 || greedy > MOST_GREEDY) {
            throw new IllegalArgumentException("there can be from 0 to 1,000 greedy accounts");
        }
        if (greedyFunds < 0 || greedyFunds > CsvReader.MAX_CENTS) {
            throw new IllegalArgumentException("a greedy account's funds must be from 0 to 2^53 cents");
        }
        return new AccountRow("greedy", greedyFunds, greedyBids, -1000 * Math.clamp(greedySeconds, 0, seconds));
    }
}
