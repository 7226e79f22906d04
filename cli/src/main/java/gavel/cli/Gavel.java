package gavel.cli;

import gavel.cli.audit.AuditCommand;
import gavel.cli.board.BoardCommand;
import gavel.cli.desk.DeskCommand;
import gavel.cli.desk.FirmCommand;
import gavel.cli.exchange.ExchangeCommand;
import gavel.cli.rehearsal.ClusterCommand;
import gavel.cli.rehearsal.DemoCommand;
import gavel.cli.rehearsal.RehearseCommand;
import gavel.cli.rehearsal.WorkloadCommand;
import gavel.cli.trade.AccountCommand;
import gavel.cli.trade.AuctionCommand;
import gavel.cli.trade.BidCommand;
import gavel.cli.validator.ValidatorCommand;
import gavel.node.Jvm;
import gavel.node.Release;
import gavel.protocol.Money;
import gavel.sheet.Decimals;
import gavel.sheet.Texts;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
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
        })
public final class Gavel {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            WorkloadCommand.class,
            RehearseCommand.class,
            AccountCommand.class,
            AuctionCommand.class,
            BidCommand.class,
            DeskCommand.class,
            FirmCommand.class,
            BoardCommand.class,
            ExchangeCommand.class,
            ValidatorCommand.class,
            SimulateCommand.class,
            AuditCommand.class,
            KeyCommand.class,
            PrepareCommand.class);

    private static final List<String> TALKATIVE = List.of("account", "auction", "bid", "exchange");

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
        System.exit(run(args));
    }

    /** All of a process's work, so that {@link PrepareCommand} records all of it. */
    static int run(String... shown) {
        // Every message is in English, so its numbers must be too.
        Locale.setDefault(Locale.ENGLISH);
        // The launcher keeps words that may be amounts out of the command line.
        Stream<String> hidden = IntStream.iterate(shown.length, place -> place + 1)
                .mapToObj(place -> System.getenv("GAVEL_WORD_" + place))
                .takeWhile(Objects::nonNull);
        String[] args = Stream.concat(Stream.of(shown), hidden).toArray(String[]::new);
        if (args.length > 0 && TALKATIVE.contains(args[0])) {
            Preload.forAnyCommand();
        }
        // A brief command has no compiler that could make vectors fast.
        if (!Boolean.getBoolean("gavel.brief")) {
            Jvm.loadVectorApi();
        }
        if (args.length > 0 && args[0].equals("bid")) {
            Preload.forBids();
        }
        // CSV and JSON are UTF-8 whatever the locale.
        PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        return commandLine(args).setOut(out).execute(args);
    }

    /**
     * A fresh parser. Describing every command takes a third of a second, so if {@code args} start with one, it gets only
     * that. A validator relies on this, since it runs without the modules rehearsal and sim. Tests set its output and error writers, and execute it.
     */
    public static CommandLine commandLine(String... args) {
        CommandLine line = new CommandLine(new Gavel());
        String[] words = Arrays.stream(args).dropWhile("--json"::equals).toArray(String[]::new);
        named(COMMANDS, words, 0)
                .ifPresentOrElse(
                        command -> line.addSubcommand(narrowed(command, words)),
                        () -> COMMANDS.forEach(line::addSubcommand));
        line.setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Money.class, converter(Decimals::parse))
                .registerConverter(String.class, converter(Texts::whole))
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setParameterExceptionHandler((error, _) -> Errors.misused(error))
                .setExecutionExceptionHandler((error, command, _) -> Errors.failed(error, command));
        line.getCommandSpec().version("gavel " + Release.VERSION);
        return line;
    }

    /** A group whose members need nothing of it, with only the member that {@code args} name. */
    private static Object narrowed(Class<?> command, String[] args) {
        Command group = command.getAnnotation(Command.class);
        return named(List.of(group.subcommands()), args, 1)
                .filter(_ -> TALKATIVE.contains(group.name()))
                .<Object>map(member -> new CommandLine(CommandSpec.create().name(group.name())).addSubcommand(member))
                .orElse(command);
    }

    private static Optional<Class<?>> named(List<Class<?>> commands, String[] args, int at) {
        return commands.stream()
                .filter(command -> args.length > at
                        && command.getAnnotation(Command.class).name().equals(args[at]))
                .findFirst();
    }

    private static <T> CommandLine.ITypeConverter<T> converter(Function<String, T> parse) {
        return text -> {
            try {
                return parse.apply(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }

    static boolean wantsJson(CommandLine command) {
        return ((Gavel) command.getCommandSpec().root().userObject()).json;
    }
}
