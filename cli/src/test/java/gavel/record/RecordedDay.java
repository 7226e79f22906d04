package gavel.record;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import gavel.cli.Gavel;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Reader;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Trader;
import gavel.core.host.Peer;
import gavel.node.store.DataFolder;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Json;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow;
import gavel.record.Recording.Account;
import gavel.record.Recording.Lot;
import gavel.record.Recording.Row;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.FaultPlan;
import gavel.rehearsal.cluster.Folders;
import gavel.rehearsal.cluster.JvmSizing;
import gavel.rehearsal.cluster.ScratchFolder;
import gavel.rehearsal.cluster.Supervisor;
import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Records real clients for one auction while validators fail, and checks the record. docs/rehearsal.md has the command. */
final class RecordedDay {
    static final String AUCTION = "day";

    private static final int VALIDATORS = 7;
    private static final int FEWEST_BIDS = 1_000;
    private static final Day DAY = new Day(Day.VERSION, VALIDATORS, 5, Schedule.OPENS_MS, 60_000, null, null);
    private static final List<String> ACCOUNTS =
            IntStream.range(0, 36).mapToObj(i -> "trader-" + i).toList();
    private static final String SUSPENDED = ACCOUNTS.get(2);
    private static final List<Lot> LOTS = IntStream.range(0, 16)
            .mapToObj(i -> new Lot("lot-" + i, 1_000 + 26L * i, i % 2 * 150))
            .toList();

    private final Shell shell;
    private final Supervisor supervisor;
    private final Reader reader;
    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    private RecordedDay(Shell shell, Supervisor supervisor, Reader reader) {
        this.shell = shell;
        this.supervisor = supervisor;
        this.reader = reader;
    }

    /** Takes a seed to record, or the file of an earlier recording. */
    static void main(String[] args) throws Exception {
        Path file = args[0].matches("\\d+") ? record(Long.parseLong(args[0])) : Path.of(args[0]);
        Recording day = Json.decode(Recording.class, Files.readString(file));
        System.out.printf(
                "%s: %d calls, %d receipts, the result %d ms after a quorum had the close.%n",
                file,
                day.calls().size(),
                day.calls().stream()
                        .flatMap(call -> call.receipts().stream().map(Recording.Receipt::slot))
                        .distinct()
                        .count(),
                (day.resultUs() - day.quorumUs()) / 1000);
        System.out.println("Told: "
                + tally(day.calls().stream()
                        .flatMap(call -> call.words().stream().map(Recording.Word::told))));
        System.out.println("Rows: " + tally(day.rows().stream().map(Row::status)));
        List<Checker.Breach> breaches = Checker.check(day);
        breaches.stream()
                .collect(groupingBy(Checker.Breach::promise))
                .values()
                .forEach(kind -> kind.stream().limit(3).forEach(System.out::println));
        if (!breaches.isEmpty()) {
            System.out.println("Broken: " + tally(breaches.stream().map(Checker.Breach::promise)));
            System.exit(1);
        }
        boolean enough = day.rows().stream().filter(Row::counted).count() >= FEWEST_BIDS;
        System.out.println(
                enough
                        ? "Every promise held."
                        : "No breach, but too few bids counted to show much. Is the machine busy?");
        System.exit(enough ? 0 : 2);
    }

    private static Path record(long seed) throws Exception {
        Path out = Files.createDirectories(Path.of("target", "records", String.valueOf(seed)));
        try (ScratchFolder scratch = new ScratchFolder(Path.of(System.getProperty("java.io.tmpdir")))) {
            ClusterFolder cluster = ClusterFolder.create(
                    scratch.dir().resolve("cluster"), VALIDATORS, DAY.threshold(), 1, Addresses.loopback());
            Schedule schedule = Schedule.of(seed);
            List<Peer> processes = new ArrayList<>(cluster.processes(_ -> true));
            List<String> flags = JvmSizing.flags(VALIDATORS, 200_000);
            try (Supervisor founders = new Supervisor(cluster, processes, flags)) {
                founders.holdCeremony();
            }
            cluster.placeSpares(Addresses.loopback());
            schedule.takeover().ifPresent(it -> processes.add(new Peer(it.validator(), DataFolder.NO_SHARD)));
            try (Supervisor supervisor = new Supervisor(cluster, processes, flags)) {
                supervisor.start();
                try (Network network = new Network(cluster.cluster())) {
                    Fault.write(out.resolve("faults.csv"), schedule.faults());
                    RecordedDay day = new RecordedDay(
                            new Shell(cluster, scratch.dir()),
                            supervisor,
                            network.client().reader());
                    return Files.writeString(
                            out.resolve("record.json"), Json.pretty(day.play(schedule, new Random(seed))));
                } finally {
                    supervisor.copyLogs(out.resolve("logs"), Integer.MAX_VALUE);
                }
            }
        }
    }

    private Recording play(Schedule schedule, Random random) throws Exception {
        supervisor.await(
                "the validators",
                () -> IntStream.rangeClosed(1, VALIDATORS)
                        .allMatch(validator -> answer(() -> reader.status(validator, 0))
                                .filter(status -> status.ready())
                                .isPresent()));
        AuctionInfo auction = list();
        System.out.println("The auction is open.");
        DayClock clock = new DayClock(auction.closeNs());
        Trading trading = new Trading(LOTS, auction.closeNs(), clock);
        Workload onlyFaults = new Workload(DAY, List.of(), List.of(), _ -> {}, schedule.faults());
        Future<?> faults = supervisor.follow(DAY, new FaultPlan(onlyFaults, clock, Long.MAX_VALUE, () -> 1), clock);
        Optional<Spare> spare = schedule.takeover().map(it -> new Spare(shell, it));
        Future<?> takeover =
                threads.submit(() -> spare.isPresent() ? spare.get().takeOver(clock) : null);
        CountDownLatch settled = new CountDownLatch(1);
        List<Future<?>> traders = new ArrayList<>();
        for (int i = 0; i < 2 * ACCOUNTS.size(); i++) {
            String account = ACCOUNTS.get(i / 2);
            Path folder = shell.scratch().resolve(account + (i % 2 == 0 ? "" : "-copy"));
            boolean scripted = i % 12 == 3;
            Duration patience = Duration.ofSeconds(i % 4 == 0 ? 3 : 30);
            long pauseMs = 40L * (1 + i / 2);
            Random own = new Random(random.nextLong());
            traders.add(threads.submit(() -> {
                try (Network network = new Network(shell.cluster().cluster())) {
                    Machine machine = scripted
                            ? new Machine.Commands(shell, folder)
                            : new Machine.Library(
                                    new Trader(network.client(), AccountFolder.open(folder)).bids(auction), patience);
                    String name = folder.getFileName() + (scripted ? " by command" : "");
                    trading.trade(account, name, machine, pauseMs, own);
                    settled.await();
                    trading.give(account, name, machine, Recording.Verb.LIST, List.of());
                    return null;
                }
            }));
        }
        long suspendAtMs = -40_000L + random.nextInt(20_000);
        Future<Map<String, Long>> suspendedUs = threads.submit(() -> {
            clock.sleepUntilMs(suspendAtMs);
            Shell.Ran order = shell.insist("exchange", "suspend", SUSPENDED);
            return order.exit() == 0 ? Map.of(SUSPENDED, clock.nowUs()) : Map.of();
        });
        clock.sleepUntilMs(-1_000);
        CertifiedResult result = eventually("the result", () -> reader.result(auction.id()));
        long resultUs = clock.nowUs();
        faults.get();
        supervisor.await(
                "the settlement",
                () -> answer(() -> reader.auction(AUCTION))
                        .filter(AuctionInfo::hasEnded)
                        .isPresent());
        takeover.get();
        if (spare.isPresent()) {
            supervisor.await("the old machine to give way to the spare", spare.get()::hasTakenOver);
        }
        settled.countDown();
        for (Future<?> trader : traders) {
            trader.get();
        }
        List<Map<String, Long>> results = new ArrayList<>();
        for (int validator : IntStream.rangeClosed(1, VALIDATORS).toArray()) {
            results.add(eventually(
                            "the result of validator " + validator, () -> reader.resultFrom(validator, auction.id()))
                    .result()
                    .lots()
                    .stream()
                    .collect(toMap(
                            LotResult::lot,
                            lot -> lot.price().orElse(Money.ZERO).cents())));
        }
        List<RevealedRow> rows = Collections.synchronizedList(new ArrayList<>());
        Futures.join(reader.rows(result, 0, rows::addAll));
        List<Account> accounts = Futures.await(
                        reader.countedBalances(shell.cluster().exchange()))
                .stream()
                .map(it -> new Account(
                        it.account(),
                        credit(it.account()),
                        it.funds().cents(),
                        it.held().cents(),
                        it.charged().cents()))
                .toList();
        return new Recording(
                LOTS,
                List.copyOf(trading.calls),
                suspendedUs.get(),
                schedule.quorumMs() * 1000,
                resultUs,
                results,
                rows.stream().map(row -> row(row, trading)).toList(),
                accounts,
                audit());
    }

    private AuctionInfo list() throws Exception {
        // In this process, since the launcher would prepare its cache for each account.
        StringWriter enrolment = new StringWriter();
        for (String account : ACCOUNTS) {
            Path folder = shell.scratch().resolve(account);
            String[] words = {"account", "create", account, "--dir", folder.toString()};
            Gavel.commandLine(words)
                    .setOut(new PrintWriter(enrolment))
                    .setErr(new PrintWriter(Writer.nullWriter()))
                    .execute(words);
            Folders.copy(folder, Path.of(folder + "-copy"));
        }
        shell.ok("exchange", "enrol", shell.file(enrolment.toString()));
        String credits = ACCOUNTS.stream()
                .map(name -> name + "," + new Money(credit(name)))
                .collect(joining("\n"));
        shell.ok("exchange", "credit", shell.file("account,amount\n" + credits), "--reference", "first");
        String lots = LOTS.stream()
                .map(lot -> lot.name() + "," + new Money(lot.reserve()) + ","
                        + (lot.mw() == 0 ? "," : lot.mw() + "," + Recording.MINUTES))
                .collect(joining("\n"));
        shell.ok(
                "exchange",
                "list",
                shell.file("lot,reserve,quantity,minutes\n" + lots),
                "--name",
                AUCTION,
                "--close",
                "+" + -Schedule.OPENS_MS / 1000 + "s");
        return Futures.await(reader.auction(AUCTION));
    }

    private int audit() throws IOException, InterruptedException {
        Path pass = shell.scratch().resolve("auditor.pass");
        Path export = shell.scratch().resolve("export");
        shell.ok("audit", "pass", "--key", shell.cluster().exchangeKeyFile(), "--out", pass);
        shell.ok("audit", "export", AUCTION, "--pass", pass, "--out", export);
        Shell.Ran audit = shell.run("audit", export, "--chain", shell.scratch().resolve("audits.json"));
        System.out.print(audit.exit() == 0 ? "" : audit);
        return audit.exit();
    }

    /** Every fourth account can afford only a few bids. */
    private static long credit(String account) {
        return Trading.FIRST_DEPOSIT * (ACCOUNTS.indexOf(account) % 4 == 3 ? 8 : 100);
    }

    private static Row row(RevealedRow row, Trading trading) {
        return new Row(
                row.account(),
                row.lot(),
                row.slot().toString(),
                row.amount().orElse(Money.ZERO).cents(),
                row.megawatts().map(RevealedRow.Megawatts::quantity).orElse(0),
                row.deposit().cents(),
                trading.stampUs(row.rank().stampNs()),
                row.rank().toString(),
                row.status().toString(),
                row.megawatts().map(RevealedRow.Megawatts::filled).orElse(0));
    }

    private <T> T eventually(String what, Supplier<CompletableFuture<T>> read)
            throws IOException, InterruptedException {
        List<T> found = new ArrayList<>();
        supervisor.await(what, () -> answer(read).map(found::add).isPresent());
        return found.getFirst();
    }

    private static <T> Optional<T> answer(Supplier<CompletableFuture<T>> read) {
        try {
            return Optional.of(Futures.await(read.get()));
        } catch (ClusterException _) {
            return Optional.empty();
        }
    }

    private static Map<String, Long> tally(Stream<?> things) {
        return things.collect(groupingBy(Object::toString, TreeMap::new, counting()));
    }
}
