import gavel.client.*;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.client.read.RollReader;
import gavel.protocol.*;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.*;
import gavel.protocol.ledger.Instruction;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.wire.Digest;
import java.security.SecureRandom;

/**
 * What a read of an account's entries costs all validators together, by a search and by an extract, on a running local cluster of one shard. Each account has 37
 * entries, as on the day, and each of those is in another batch. Every answer is checked.
 *
 * <pre>java --add-modules jdk.incubator.vector -cp 'target/gavel/lib/*' benchmarks/ReadCost.java CLUSTER_FOLDER PID...</pre>
 */
static final int ACCOUNTS = 2_000;

static final int ENTRIES = 37;
static final int AT_ONCE = 128;
static final SecureRandom RANDOM = new SecureRandom();

record Account(String name, SigningKey key, List<Digest> slots) {}

void main(String[] args) {
    ClusterFolder folder = new ClusterFolder(Path.of(args[0]));
    List<ProcessHandle> validators = Stream.of(args)
            .skip(1)
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    try (Network network = new Network(folder.cluster())) {
        Client client = network.client();
        String name = "reads-" + System.currentTimeMillis();
        List<Account> accounts = IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> new Account(name + "-" + i, SigningKey.generate(RANDOM), new ArrayList<>()))
                .toList();
        AuctionInfo auction = fill(client, client.exchange(folder.exchange()), name, accounts);
        for (int round = 0; round < 3; round++) {
            measure("a search, nothing is new", accounts, 5, validators, it -> search(client, auction, it, ENTRIES));
            measure("a search, a bare key", accounts, 1, validators, it -> search(client, auction, it, 0));
            measure("an extract, a bare key", accounts, 5, validators, it -> extract(client, it));
        }
    }
}

AuctionInfo fill(Client client, Exchange exchange, String name, List<Account> accounts) {
    exchange.order(new Instruction.Enrol(accounts.stream()
                    .map(it -> new Instruction.Enrolment(it.name(), it.key().verifyingKey(), Optional.empty()))
                    .toList()))
            .join();
    long closeNs = Times.nowNs() + Duration.ofHours(1).toNanos();
    exchange.list(new Listing(name, closeNs, List.of(Listing.Lot.named("north"))), List.of(Money.ZERO))
            .join();
    AuctionInfo auction = client.reader().auction(name).join();
    Bidding bidding = client.bidding(auction.id(), closeNs, 0);
    for (int number = 1; number <= ENTRIES; number++) {
        Line line = Line.numbered(number);
        Revision now = bidding.revision().join();
        List<Sealer.Value> values = accounts.stream()
                .map(it -> Sealer.Value.bid(
                        new Sealer.Bidder(it.key(), 0), 0, line, now, Entries.NO_MARK, Money.ZERO, Money.ZERO))
                .toList();
        Entries entries = bidding.sealer().seal(values, RANDOM);
        check(Futures.all(bidding.send(entries)).join().stream().allMatch(Fate.Acknowledged.class::isInstance));
        for (int i = 0; i < ACCOUNTS; i++) {
            accounts.get(i).slots().add(entries.slot(auction.id(), 0, i));
        }
    }
    return auction;
}

void search(Client client, AuctionInfo auction, Account it, int known) {
    check(client.reader()
                    .entries(auction, it.name(), it.key(), it.slots().subList(0, known), Futures.PATIENCE)
                    .join()
                    .complete()
                    .entries()
                    .count()
            == ENTRIES - known);
}

void extract(Client client, Account it) {
    check(client.rolls()
                    .read(new RollReader.Holder(it.name(), it.key(), List.of(), ENTRIES))
                    .join()
                    .orElseThrow()
                    .extract()
                    .news()
                    .getLast()
                    .count()
            == ENTRIES);
}

void measure(String what, List<Account> accounts, int passes, List<ProcessHandle> validators, Consumer<Account> read) {
    long cpuNs = cpuNs(validators);
    for (int pass = 0; pass < passes; pass++) {
        accounts.stream()
                .gather(Gatherers.mapConcurrent(AT_ONCE, it -> timeNs(() -> read.accept(it))))
                .toList();
    }
    long eachNs = (cpuNs(validators) - cpuNs) / ((long) passes * ACCOUNTS);
    long[] alone = accounts.stream()
            .limit(100)
            .mapToLong(it -> {
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                return timeNs(() -> read.accept(it));
            })
            .sorted()
            .toArray();
    IO.println("%s: %d µs of the validators' processors for each read; alone, a read takes %.1f ms"
            .formatted(what, eachNs / 1_000, alone[alone.length / 2] / 1e6));
}

long timeNs(Runnable work) {
    long startNs = System.nanoTime();
    work.run();
    return System.nanoTime() - startNs;
}

long cpuNs(List<ProcessHandle> processes) {
    return processes.stream()
            .mapToLong(it -> it.info().totalCpuDuration().orElseThrow().toNanos())
            .sum();
}

void check(boolean right) {
    if (!right) {
        throw new IllegalStateException("a wrong answer");
    }
}
