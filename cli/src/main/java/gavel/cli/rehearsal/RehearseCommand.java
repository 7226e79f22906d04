package gavel.cli.rehearsal;

import gavel.cli.Exit;
import gavel.rehearsal.LocalRehearsal;
import gavel.rehearsal.cluster.Resources;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rehearse",
        description = {
            "Replay a workload on a fresh local cluster, and check every promise.",
            "All subcommands but years are the same rehearsal in parts, for separate machines."
        },
        footer = "  gavel rehearse day --out record",
        subcommands = {
            PartCommands.Prepare.class,
            PartCommands.Move.class,
            PartCommands.Ceremony.class,
            PartCommands.Validators.class,
            PartCommands.ListLots.class,
            PartCommands.Load.class,
            PartCommands.Merge.class,
            PartCommands.Check.class,
            YearsCommand.class,
            ReadersCommand.class
        })
public final class RehearseCommand extends VerdictAction {
    @Parameters(paramLabel = "WORKLOAD_DIR", arity = "0..1", description = "The day to replay.")
    private @Nullable Path workload;

    @Option(names = "--out", paramLabel = "RECORD_DIR", description = "Where to write the record.")
    private @Nullable Path out;

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Where the validators keep their data. Default: ${DEFAULT-VALUE}.")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Mixin
    private RunOptions options = new RunOptions();

    @Override
    protected Exit run() throws Exception {
        if (workload == null || out == null) {
            throw new IllegalArgumentException(
                    "give a workload and a folder for the record: gavel rehearse WORKLOAD_DIR --out RECORD_DIR");
        }
        return report(LocalRehearsal.run(
                workload,
                out,
                scratch,
                options.shards,
                options.ownConnections,
                options.noLinks,
                options.jvmFlags,
                Resources.here(),
                this::note));
    }
}
