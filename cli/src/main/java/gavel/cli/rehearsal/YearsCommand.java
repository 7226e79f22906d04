package gavel.cli.rehearsal;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.rehearsal.cluster.TendedCluster;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.years.Years;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "years",
        description = "Run one local cluster through many days, new disks, an archive and a change of shards.",
        footer = "  gavel rehearse years --days 30",
        showDefaultValues = true)
final class YearsCommand extends Action {
    @Option(names = "--days", paramLabel = "N", description = "How many auctions, one after another.")
    private int days = 30;

    @Option(names = "--bids", paramLabel = "N", description = "Bids in each.")
    private int bids = 2_000;

    @Option(names = "--validators", paramLabel = "N", description = "How many validators.")
    private int validators = 4;

    @Option(names = "--shards", paramLabel = "N", description = "Shards at first.")
    private int shards = 1;

    @Option(names = "--next-shards", paramLabel = "N", description = "Shards after the handover.")
    private int nextShards = 2;

    @Override
    protected Exit run() throws Exception {
        Years.Plan plan = new Years.Plan(validators, Day.usualThreshold(validators), shards, nextShards, days, bids);
        Years.Figures figures = Years.run(plan, Path.of(System.getProperty("java.io.tmpdir")), this::note);
        print(figures, text -> describe(figures, text));
        return Exit.OK;
    }

    private static void describe(Years.Figures figures, PrintWriter text) {
        for (Years.Sample sample : figures.samples()) {
            text.printf(
                    "Day %d: %.2f MB of live heap. A restart %s%n",
                    sample.day(), sample.liveHeapBytes() / 1e6, describe(sample.restart()));
        }
        figures.emptyDisks().forEach(start -> text.println("An empty disk " + describe(start)));
    }

    private static String describe(TendedCluster.Start start) {
        return "votes after %,d ms and is ready after %,d ms.".formatted(start.votingMs(), start.refilledMs());
    }
}
