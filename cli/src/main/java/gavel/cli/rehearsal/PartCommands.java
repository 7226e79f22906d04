package gavel.cli.rehearsal;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.core.host.Peer;
import gavel.protocol.Roster.Endpoint;
import gavel.rehearsal.LocalRehearsal;
import gavel.rehearsal.Parts;
import gavel.rehearsal.Plan;
import gavel.rehearsal.Reports;
import gavel.rehearsal.check.Breaches;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.load.Muster;
import gavel.rehearsal.workload.Workload;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The rehearsal in parts, in the order in which they are run. */
final class PartCommands {
    private static final String PLAN_HELP = "The folder that prepare made, or a copy of it.";

    private PartCommands() {}

    /** The machines of a plan. */
    static final class Machines {
        @Option(
                names = "--hosts",
                split = ",",
                required = true,
                description =
                        "The validators' hosts. Processes are dealt to them in turn, shard 0 first and any spares last.")
        private List<String> hosts;

        @Option(
                names = "--port",
                description = "Each process takes two ports, from this one up. Default: ${DEFAULT-VALUE}.")
        private int port = 7000;

        @Option(
                names = "--load-hosts",
                paramLabel = "N",
                description = "How many slices to cut the accounts into. Default: 1.")
        private int loadHosts = 1;

        Function<Peer, Endpoint> addresses(Workload workload) {
            return Addresses.spread(hosts, port, workload.day().validators());
        }
    }

    /** One day of a plan. */
    static final class PlannedDay {
        @Parameters(index = "0", paramLabel = "PLAN_DIR", description = PLAN_HELP)
        private Path dir;

        @Option(names = "--day", paramLabel = "N", description = "Which of the plan's days. Default: 1.")
        private int number = 1;

        Plan read() {
            return Plan.read(dir).onDay(number);
        }
    }

    /** Notes that begin with the seconds since the command did, for timing a large day's steps. */
    private static Consumer<String> timed(Consumer<String> note) {
        return text -> note.accept(ManagementFactory.getRuntimeMXBean().getUptime() / 1000 + " s: " + text);
    }

    @Command(
            name = "prepare",
            description = "Make the folder that every machine needs a copy of, and hold the key ceremony here.",
            footer = "  gavel rehearse prepare day plan --hosts a,b,c --port 7000 --load-hosts 2")
    static final class Prepare extends Action {
        @Parameters(index = "0", paramLabel = "WORKLOAD_DIR", description = "The day to replay.")
        private Path workload;

        @Parameters(index = "1", paramLabel = "PLAN_DIR", description = "The folder to make.")
        private Path dir;

        @Mixin
        private Machines machines = new Machines();

        @Option(
                names = "--days",
                paramLabel = "N",
                description = "Replay the bids so often on one cluster. Only the last day has the faults. Default: 1.")
        private int days = 1;

        @Option(
                names = "--then",
                paramLabel = "WORKLOAD_DIR",
                description =
                        "A further day for the same cluster and accounts, with its own faults. It can be repeated.")
        private List<Path> further = List.of();

        @Option(
                names = "--clock-slack",
                paramLabel = "MS",
                description = "How far the machines' clocks may differ. Default: ${DEFAULT-VALUE}.")
        private long clockSlackMs = 100;

        @Option(names = "--no-ceremony", description = "Leave the ceremony to the validators' hosts.")
        private boolean noCeremony;

        @Mixin
        private RunOptions options = new RunOptions();

        @Override
        protected Exit run() throws Exception {
            Function<Peer, Endpoint> addresses = machines.addresses(Workload.read(workload));
            Plan.Choices choices = new Plan.Choices(
                    options.shards,
                    days,
                    machines.loadHosts,
                    options.ownConnections,
                    options.noLinks,
                    clockSlackMs,
                    options.jvmFlags);
            Plan plan = Plan.create(
                    Stream.concat(Stream.of(workload), further.stream()).toList(),
                    dir,
                    choices,
                    noCeremony ? addresses : Addresses.loopback());
            if (!noCeremony) {
                plan.holdCeremony(_ -> true);
                plan.move(addresses, machines.loadHosts);
            }
            print(Map.of("plan", dir.toString()), out -> out.println("Prepared " + dir + "."));
            return Exit.OK;
        }
    }

    @Command(
            name = "move",
            description = "Give a prepared plan other machines, which is much quicker than preparing it again.",
            footer = "  gavel rehearse move plan --hosts a,b,d --load-hosts 3")
    static final class Move extends Action {
        @Parameters(paramLabel = "PLAN_DIR", description = PLAN_HELP)
        private Path dir;

        @Mixin
        private Machines machines = new Machines();

        @Override
        protected Exit run() throws Exception {
            Plan plan = Plan.read(dir);
            plan.move(machines.addresses(plan.workload()), machines.loadHosts);
            print(Map.of("plan", dir.toString()), out -> out.println("Moved " + dir + "."));
            return Exit.OK;
        }
    }

    @Command(
            name = "ceremony",
            description =
                    "After prepare --no-ceremony: hold the ceremony over the network, on each host of shard 0. It fills in this host's validators' folders in the plan.",
            footer = "  gavel rehearse ceremony plan --host a")
    static final class Ceremony extends Action {
        @Parameters(paramLabel = "PLAN_DIR", description = PLAN_HELP)
        private Path dir;

        @Option(names = "--host", required = true, description = "This machine's name in the plan.")
        private String host;

        @Override
        protected Exit run() throws Exception {
            Plan.read(dir).holdCeremony(host::equals);
            print(Map.of("plan", dir.toString()), out -> out.println("The ceremony is over."));
            return Exit.OK;
        }
    }

    @Command(
            name = "validators",
            description = "Run one host's validators and their faults, until this command is stopped.",
            footer = "  gavel rehearse validators plan --host a --data data --out reports")
    static final class Validators extends Action {
        @Parameters(paramLabel = "PLAN_DIR", description = PLAN_HELP)
        private Path dir;

        @Option(names = "--host", required = true, description = "This machine's name in the plan.")
        private String host;

        @Option(
                names = "--data",
                required = true,
                paramLabel = "DIR",
                description = "Where the validators keep their data.")
        private Path data;

        @Option(
                names = "--out",
                required = true,
                paramLabel = "DIR",
                description = "Where to write the report and the logs.")
        private Path out;

        @Option(names = "--again", description = "Start on the data that is there, as after a power loss.")
        private boolean again;

        @Override
        protected Exit run() throws Exception {
            try (Parts parts = new Parts(Plan.read(dir), this::note)) {
                parts.runValidators(host, data, out, again);
            }
            return Exit.OK;
        }
    }

    @Command(
            name = "list",
            description =
                    "As the exchange, enrol the accounts and list the lots, which starts the day. Run it once, when the load hosts are ready.",
            footer = "  gavel rehearse list plan")
    static final class ListLots extends Action {
        @Mixin
        private PlannedDay day = new PlannedDay();

        @Option(
                names = "--opens-in",
                paramLabel = "SECONDS",
                description = "Time for the load hosts to seal their bids. Default: measured here.")
        private @Nullable Integer opensIn;

        @Option(
                names = "--warm-within",
                paramLabel = "SECONDS",
                description = "The longest wait for the warm-ups, after the enrolment. Default: ${DEFAULT-VALUE}.")
        private int warmWithin = (int) Muster.WARM_WITHIN.toSeconds();

        @Override
        protected Exit run() throws Exception {
            try (Parts parts = new Parts(day.read(), timed(this::note))) {
                parts.enrol(Duration.ofSeconds(warmWithin));
                long closeMs = parts.list(Optional.ofNullable(opensIn).map(Duration::ofSeconds))
                                .closeNs()
                        / 1_000_000;
                print(Map.of("close_unix_ms", closeMs), out -> out.println(closeMs));
            }
            return Exit.OK;
        }
    }

    @Command(
            name = "load",
            description =
                    "Replay one slice of the accounts once the lots are listed, check its rows, and write a small report.",
            footer = "  gavel rehearse load plan --slice 0 --out reports")
    static final class Load extends Action {
        @Mixin
        private PlannedDay day = new PlannedDay();

        @Option(names = "--slice", required = true, description = "Which slice, counted from 0.")
        private int slice;

        @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where to write the report.")
        private Path out;

        @Option(names = "--record", paramLabel = "DIR", description = "Also write this slice's whole record.")
        private @Nullable Path record;

        @Override
        protected Exit run() throws Exception {
            try (Parts parts = new Parts(day.read(), timed(this::note))) {
                Breaches breaches = parts.runLoad(slice, out, Optional.ofNullable(record))
                        .findings()
                        .breaches();
                print(
                        JsonFiles.MAPPER.valueToTree(breaches),
                        text -> breaches.examples().forEach(text::println));
                return breaches.counts().isEmpty() ? Exit.OK : Exit.FAILED;
            }
        }
    }

    @Command(
            name = "merge",
            description =
                    "Merge every host's report into the verdict and the figures, and write summary.json beside them.",
            footer = "  gavel rehearse merge plan reports")
    static final class Merge extends VerdictAction {
        @Mixin
        private PlannedDay day = new PlannedDay();

        @Parameters(
                index = "1",
                paramLabel = "REPORTS_DIR",
                description = "The reports, in any folders under this one.")
        private Path reports;

        @Override
        protected Exit run() throws Exception {
            return report(Reports.merge(day.read(), reports));
        }
    }

    @Command(
            name = "check",
            description = "Check a whole record against its workload, with no cluster.",
            footer = "  gavel rehearse check day record")
    static final class Check extends VerdictAction {
        @Parameters(index = "0", paramLabel = "WORKLOAD_DIR", description = "The day that was replayed.")
        private Path workload;

        @Parameters(index = "1", paramLabel = "RECORD_DIR", description = "Its record.")
        private Path record;

        @Option(names = "--shards", paramLabel = "N", description = "How many shards it ran on. Default: 1.")
        private int shards = 1;

        @Override
        protected Exit run() {
            return report(LocalRehearsal.check(workload, record, shards));
        }
    }
}
