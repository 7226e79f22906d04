package gavel.rehearsal;

import gavel.rehearsal.Parts.HostReport;
import gavel.rehearsal.Parts.LoadReport;
import gavel.rehearsal.check.Breaches;
import gavel.rehearsal.check.Promise;
import gavel.rehearsal.check.Timeline;
import gavel.rehearsal.check.Verdict;
import gavel.rehearsal.cluster.Folders;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.record.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files in which a rehearsal's hosts report on a day, and the verdict that they add up to. */
public final class Reports {
    private static final String OF_LOAD = "slice-";
    private static final String OF_HOST = "host-";

    /** One load host's own figures, which show whether a slow day was one shard's doing or one generator's. */
    record Figures(
            int slice,
            List<Integer> shards,
            @Nullable Double rushWaitMs,
            long missedBids,
            double medianWaitMs,
            double latenessMs) {
        static Figures of(Plan plan, LoadReport load) {
            Verdict alone = Verdict.merge(timeline(plan, load), List.of(load.findings()), List.of(), false, 0);
            return new Figures(
                    load.slice(),
                    load.shards(),
                    alone.rushWaitMs(),
                    alone.missedBids(),
                    alone.waits().p50Ms(),
                    alone.generatorLateness().p999Ms());
        }

        @Override
        public String toString() {
            return "Shards %s: rush wait %s ms, %d missed, %.0f ms late."
                    .formatted(shards, rushWaitMs == null ? "-" : Math.round(rushWaitMs), missedBids, latenessMs);
        }
    }

    private Reports() {}

    /** Merges the day's reports that are anywhere under {@code dir}, and writes the verdict and each slice's figures there. */
    public static Verdict merge(Plan plan, Path dir) throws IOException {
        List<LoadReport> loads = read(dir, plan.named(OF_LOAD), LoadReport.class);
        Verdict verdict = merge(plan, loads, read(dir, plan.named(OF_HOST), HostReport.class));
        JsonFiles.write(dir.resolve(plan.named("summary.json")), verdict);
        JsonFiles.write(
                dir.resolve(plan.named("slices.json")),
                loads.stream()
                        .map(load -> Figures.of(plan, load))
                        .sorted(Comparator.comparingInt(Figures::slice))
                        .toList());
        return verdict;
    }

    /** A day that lacks a report, or was not the planned one, fails. It still has its figures, since it may be too costly to repeat. */
    static Verdict merge(Plan plan, List<LoadReport> loads, List<HostReport> hosts) {
        List<Integer> slices = loads.stream().map(LoadReport::slice).distinct().toList();
        if (slices.isEmpty() || slices.size() < loads.size()) {
            throw new IllegalArgumentException("there must be exactly one report from each load host");
        }
        Breaches breaches = Breaches.none();
        IntStream.range(0, plan.settings().loadHosts())
                .filter(slice -> !slices.contains(slice))
                .forEach(slice -> breaches.add(
                        Promise.COMPLETE,
                        "slice " + slice,
                        "has no report, so its bids and the lots that they won are not checked"));
        if (Stream.concat(loads.stream().map(LoadReport::faults), hosts.stream().map(HostReport::faults))
                        .distinct()
                        .count()
                > 1) {
            breaches.add(
                    Promise.COMPLETE,
                    "the hosts",
                    "took different validators for the log's leader, so this was not the planned day");
        }
        List<Usage> usage =
                hosts.stream().flatMap(host -> host.usage().stream()).toList();
        return Verdict.merge(
                breaches,
                timeline(plan, loads.getFirst()),
                loads.stream().map(LoadReport::findings).toList(),
                slices.size() == plan.settings().loadHosts(),
                usage,
                usage.size() == plan.cluster().processes(_ -> true).size(),
                plan.settings().clockSlackMs());
    }

    static void write(Plan plan, Path dir, LoadReport report) throws IOException {
        JsonFiles.write(Files.createDirectories(dir).resolve(plan.named(OF_LOAD) + report.slice() + ".json"), report);
    }

    static void write(Plan plan, Path dir, String host, HostReport report) throws IOException {
        JsonFiles.write(dir.resolve(plan.named(OF_HOST) + host + ".json"), report);
    }

    private static Timeline timeline(Plan plan, LoadReport load) {
        return new Timeline(plan.workload().day(), load.faults());
    }

    private static <T> List<T> read(Path dir, String prefix, Class<T> type) throws IOException {
        return Folders.walk(dir).stream()
                .filter(file -> file.getFileName().toString().matches(prefix + ".+\\.json"))
                .map(file -> JsonFiles.read(file, type))
                .toList();
    }
}
