package gavel.cli.rehearsal;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.rehearsal.check.ReadWaits;
import gavel.rehearsal.check.Verdict;
import gavel.rehearsal.files.JsonFiles;
import java.io.PrintWriter;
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
            reads(out, "Reads before", verdict.readsBefore());
            reads(out, "Reads after", verdict.readsAfter());
            verdict.breaches().examples().forEach(out::println);
            out.println(
                    verdict.passed()
                            ? "Every promise held."
                            : "Promises were broken: "
                                    + verdict.breaches().counts().toString().toLowerCase(Locale.ROOT));
        });
        return verdict.passed() ? Exit.OK : Exit.FAILED;
    }

    private static void reads(PrintWriter out, String name, ReadWaits.@Nullable Figures reads) {
        if (reads != null) {
            figure(out, name + " a bid", reads.waits().count(), "");
            figure(out, "  with no quorum", reads.tooFew(), "");
            figure(out, "  median wait", reads.waits().p50Ms(), "ms");
            figure(out, "  rush wait", reads.rushWaitMs(), "ms");
        }
    }

    private static void figure(PrintWriter out, String name, @Nullable Number value, String unit) {
        if (value != null) {
            out.println(
                    "%-29s %,9.0f %s".formatted(name, value.doubleValue(), unit).stripTrailing());
        }
    }
}
