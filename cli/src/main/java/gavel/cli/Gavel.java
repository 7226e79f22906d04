package gavel.cli;

import gavel.cli.audit.AuditCommand;
import gavel.cli.rehearsal.ClusterCommand;
import gavel.cli.rehearsal.DemoCommand;
import gavel.cli.rehearsal.RehearseCommand;
import gavel.cli.rehearsal.WorkloadCommand;
import gavel.cli.validator.ValidatorCommand;
import gavel.node.Jvm;
import gavel.node.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root command. A subcommand extends {@link Action} and is listed here. */
@Command(
        name = "gavel",
        description = "Sealed-bid auctions that no single machine or operator can read before the close.",
        footerHeading = "%nExample:%n",
        footer = {
            "  gavel demo",
            "",
            "Exit codes: 0 done, 1 refused or a check failed, 2 bad input, 3 the cluster cannot answer now, 70 a bug."
        },
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            WorkloadCommand.class,
            RehearseCommand.class,
            ValidatorCommand.class,
            HandOverCommand.class,
            SimulateCommand.class,
            AuditCommand.class,
        })
public final class Gavel {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the release.")
    boolean version;

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print the result, or the error, as JSON.")
    boolean json;

    public static void main(String[] args) {
        Jvm.loadVectorApi();
        System.exit(commandLine().execute(args));
    }

    /** A fresh parser. Tests set its output and error writers, and execute it. */
    public static CommandLine commandLine() {
        CommandLine line = new CommandLine(new Gavel())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setParameterExceptionHandler(Errors::misused)
                .setExecutionExceptionHandler((error, command, _) -> Errors.failed(error, command));
        line.getCommandSpec().version("gavel " + Release.VERSION);
        return line;
    }

    static boolean wantsJson(CommandLine command) {
        return ((Gavel) command.getCommandSpec().root().userObject()).json;
    }
}
