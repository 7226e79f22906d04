package gavel.cli.rehearsal;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.rehearsal.check.RealDay;
import gavel.rehearsal.check.Verdict;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.record.Effort;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A command that ends with a rehearsal's verdict, and exits 0 only if every promise held. */
abstract class VerdictAction extends Action {
    final Exit report(Verdict verdict) {
        print(JsonFiles.MAPPER.valueToTree(verdict), out -> {
            out.println(verdict.counts().entrySet().stream()
                    .map(count -> "%s %,d".formatted(count.getKey(), count.getValue()))
                    .collect(Collectors.joining("; ")));
            figure(out, "Rush wait", verdict.rushWaitMs(), "ms");
            figure(out, "Missed bids", verdict.missedBids(), "");
            figure(out, "Rush wait, up to -400 ms", verdict.rushWaitTo400Ms(), "ms");
            figure(out, "Missed bids, up to -400 ms", verdict.missedBidsTo400Ms(), "");
            figure(out, "Time to results", verdict.timeToResultsMs(), "ms");
            figure(out, "CPU per bid", verdict.cpuPerBidUs(), "us");
            figure(out, "Receipts only from the result", verdict.receiptsOnlyFromResult(), "");
            figure(out, "Median wait", verdict.waits().p50Ms(), "ms");
            figure(out, "Last safe moment", verdict.lastSafeMomentMs(), "ms");
            figure(out, "Others' rush wait", verdict.othersRushWaitMs(), "ms");
            figure(out, "Noisy account's longest wait", verdict.noisyLongestWaitMs(), "ms");
            figure(out, "Generator lateness, 99.9%", verdict.generatorLateness().p999Ms(), "ms");
            if (verdict.real() != null) {
                traders(out, verdict.real());
            }
            verdict.breaches().examples().forEach(out::println);
            out.println(
                    verdict.passed()
                            ? "Every promise held."
                            : "Promises were broken: "
                                    + verdict.breaches().counts().toString().toLowerCase(Locale.ROOT));
        });
        return verdict.passed() ? Exit.OK : Exit.FAILED;
    }

    private static void traders(PrintWriter out, RealDay day) {
        String columns = "%-8s %9s %7s %10s %9s %9s %9s %12s%n";
        out.printf(columns, "Traders", "rows", "missed", "median ms", "99% ms", "rush ms", "requests", "connections");
        day.traders()
                .forEach((name, kind) -> out.printf(
                        columns,
                        name,
                        cell(kind.instructions(), 0),
                        cell(kind.missed(), 0),
                        cell(kind.rush().p50Ms(), 0),
                        cell(kind.rush().p99Ms(), 0),
                        cell(kind.rushWaitMs(), 0),
                        cell(kind.requestsPerInstruction(), 2),
                        cell(kind.connectionsPerInstruction(), 2)));
        RealDay.Awards awards = day.awards();
        if (awards != null) {
            figure(out, "Awards after the result, half", awards.halfMs(), "ms");
            figure(out, "  90%", awards.p90Ms(), "ms");
            figure(out, "  all", awards.allMs(), "ms");
        }
        day.loadHosts().stream()
                .max(Comparator.comparingDouble(Effort.Host::busiestCores))
                .ifPresent(host -> out.printf(
                        "The busiest load host took %,d us a row, %.1f of %d cores in its worst second, and %,d ms for the awards.%n",
                        host.cpuPerRowUs(), host.busiestCores(), host.cores(), host.awardsCpuMs()));
    }

    private static String cell(@Nullable Number value, int decimals) {
        return value == null ? "-" : ("%,." + decimals + "f").formatted(value.doubleValue());
    }

    private static void figure(PrintWriter out, String name, @Nullable Number value, String unit) {
        if (value != null) {
            out.println(
                    "%-29s %,9.0f %s".formatted(name, value.doubleValue(), unit).stripTrailing());
        }
    }
}
