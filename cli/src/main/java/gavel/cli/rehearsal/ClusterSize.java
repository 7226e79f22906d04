package gavel.cli.rehearsal;

import gavel.rehearsal.workload.Day;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how many validators there are. */
final class ClusterSize {
    @Option(names = "--validators", paramLabel = "N", description = "How many validators. Default: ${DEFAULT-VALUE}.")
    int validators = 21;

    @Option(names = "--threshold", paramLabel = "Q", description = "The quorum. Default: two thirds of the validators.")
    private @Nullable Integer threshold;

    int threshold() {
        return threshold == null ? Day.usualThreshold(validators) : threshold;
    }
}
