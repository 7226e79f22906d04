package gavel.cli;

import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** For the tests that hold every command to one rule, so that a new command cannot be left out. */
public final class Commands {
    /** Such as "exchange cancel". */
    public static final List<String> OF_THE_CLUSTER = below(Gavel.commandLine())
            .filter(line -> line.getCommand() instanceof ClusterAction)
            .map(Commands::name)
            .distinct()
            .toList();

    private Commands() {}

    /** The one of those that a command line gives. */
    public static String of(String line) {
        return OF_THE_CLUSTER.stream()
                .filter(name -> (line + " ").startsWith(name + " "))
                .findFirst()
                .orElseThrow();
    }

    private static String name(CommandLine line) {
        return line.getCommandSpec().qualifiedName().substring("gavel ".length());
    }

    private static Stream<CommandLine> below(CommandLine line) {
        return Stream.concat(
                Stream.of(line), line.getSubcommands().values().stream().flatMap(Commands::below));
    }
}
