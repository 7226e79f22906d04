package gavel.cli;

import gavel.protocol.Roster;
import gavel.sim.Report;
import gavel.sim.Simulation;
import gavel.sim.Sweep;
import gavel.sim.cast.Size;
import gavel.sim.world.Agenda.Detail;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Run simulated auction days under faults and liars, and check every invariant.",
        footer = {"  gavel simulate --days 100000 --minutes 480", "  gavel simulate --replay 4711 --messages"})
final class SimulateCommand extends Action {
    private record Replayed(String verdict, Report.Counts counts, long fingerprint) {}

    @Option(names = "--from", paramLabel = "SEED", description = "The first seed (default: ${DEFAULT-VALUE}).")
    long from = 1;

    @Option(names = "--days", paramLabel = "N", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
    long days = 100;

    @Option(names = "--minutes", paramLabel = "N", description = "Start no day after this long.")
    long minutes = Long.MAX_VALUE;

    @Option(names = "--threads", paramLabel = "N", description = "Days at a time (default: one for each core).")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--shards", paramLabel = "N", description = "Give every day so many shards (default: the seed's).")
    @Nullable
    Integer shards;

    @Option(names = "--replay", paramLabel = "SEED", description = "Run this one seed, and tell its story.")
    @Nullable
    Long replay;

    @Option(names = "--messages", description = "With --replay, show every message too.")
    boolean messages;

    @Override
    protected Exit run() throws InterruptedException {
        if (days < 1 || minutes < 1 || threads < 1) {
            throw new IllegalArgumentException("--days, --minutes and --threads must each be at least 1");
        }
        if (shards != null && (shards < 1 || shards > Roster.MAX_SHARDS)) {
            throw new IllegalArgumentException("--shards must be from 1 to " + Roster.MAX_SHARDS);
        }
        if (messages && replay == null) {
            throw new IllegalArgumentException("--messages needs --replay");
        }
        return replay == null ? sweep() : replay(replay);
    }

    private Exit replay(long seed) {
        Report report = Simulation.run(
                seed, this::resize, messages ? Detail.MESSAGES : Detail.STORY, json() ? this::note : out()::println);
        print(new Replayed(report.verdict(), report.counts(), report.fingerprint()), text -> {
            text.println(report.verdict());
            report.violation().map(Throwable::getCause).ifPresent(cause -> cause.printStackTrace(text));
        });
        return report.violation().isPresent() ? Exit.FAILED : Exit.OK;
    }

    private Exit sweep() throws InterruptedException {
        long startNs = System.nanoTime();
        Sweep.Summary summary;
        try (ProgressBar bar = progress("days", days)) {
            summary = Sweep.run(
                    this::quietly, from, days, threads, () -> since(startNs).toMinutes() < minutes, report -> {
                        bar.step();
                        report.violation().ifPresent(_ -> note(report.verdict()));
                    });
        }
        print(summary, text -> describe(summary, since(startNs), text));
        return summary.failed() > 0 ? Exit.FAILED : Exit.OK;
    }

    private Report quietly(long seed) {
        return Simulation.run(seed, this::resize, Detail.NOTHING, _ -> {});
    }

    private Size resize(Size drawn) {
        return shards == null ? drawn : drawn.withShards(shards);
    }

    private void describe(Sweep.Summary summary, Duration took, PrintWriter text) {
        Report.Counts counts = summary.counts();
        text.printf(
                "Seeds %d to %d, in %,d s on %d threads%n", from, from + counts.days() - 1, took.toSeconds(), threads);
        summary.daysBySize().forEach((size, count) -> text.printf("  %-9s %,d days%n", size, count));
        text.printf(
                "%,d days had several shards, and %,d had liars, who acted together on %,d%n",
                summary.shardedDays(), counts.daysWithLiars(), counts.daysWithCabals());
        summary.reach()
                .forEach((mark, reach) -> text.printf(
                        "  %-22s %,d times on %,d days%n",
                        mark.name().toLowerCase(Locale.ROOT).replace('_', ' '), reach.times(), reach.days()));
        text.printf("%,d faults in %,d events%n", counts.faults(), counts.events());
        text.printf("%,d auctions settled and %,d cancelled%n", counts.settled(), counts.cancelled());
        text.printf(
                "%,d entries sent, %,d with a receipt, %,d copies in cuts%n",
                counts.entries(), counts.receipts(), counts.revealed());
        text.printf(
                "The slowest results came %,d ms after healing, in seed %d%n",
                counts.longestRecoveryMs(), summary.slowestSeed());
        text.println(
                summary.failed() == 0
                        ? "Every invariant held on all " + counts.days() + " days."
                        : summary.failed() + " of " + counts.days() + " days FAILED. See one with --replay SEED.");
    }

    private static Duration since(long startNs) {
        return Duration.ofNanos(System.nanoTime() - startNs);
    }
}
