package gavel.rehearsal.load;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Status;
import gavel.protocol.ledger.EntryAllowances;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.tally.Offer;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.LotRow;
import gavel.rehearsal.workload.Workload;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A client of the cluster that sends no bids, with the blocking calls that setting up a day needs. */
public final class Observer implements AutoCloseable {
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(5);
    private static final Duration ORDER_WITHIN = Duration.ofMinutes(2);

    private static final int ACCOUNTS_PER_ORDER = 10_000;

    private final Network network;
    private final Client client;
    private final Set<Peer> seenReady = ConcurrentHashMap.newKeySet();

    public Observer(Cluster cluster) {
        network = new Network(cluster, 1);
        client = network.client();
    }

    public Client client() {
        return client;
    }

    /** The process's status, or nothing if it does not answer. */
    public CompletableFuture<Optional<Status>> status(Peer peer) {
        return orNothing(client.reader().status(peer.validator(), peer.shard()));
    }

    public boolean ready(Peer peer) {
        return status(peer).join().filter(Status::ready).isPresent();
    }

    /** Whether every process has been able to give receipts. */
    public boolean allReady() {
        return IntStream.range(0, client.cluster().shards())
                .allMatch(shard -> neverReady(shard).isEmpty());
    }

    /** The processes of a shard that have not yet been able to give receipts. It asks them all at once. */
    List<Peer> neverReady(int shard) {
        List<Peer> asked = IntStream.rangeClosed(1, client.cluster().size())
                .mapToObj(validator -> new Peer(validator, shard))
                .filter(peer -> !seenReady.contains(peer))
                .toList();
        CompletableFuture.allOf(asked.stream()
                        .map(peer -> status(peer)
                                .thenAccept(
                                        status -> status.filter(Status::ready).ifPresent(_ -> seenReady.add(peer))))
                        .toArray(CompletableFuture[]::new))
                .join();
        return asked.stream().filter(peer -> !seenReady.contains(peer)).toList();
    }

    /** The log's leader, by the word of the first validator to answer, of those from {@code first} on. */
    public int leaderFromOne(int first) {
        int size = client.cluster().size();
        for (int step = 0; step < size; step++) {
            int leader = status(new Peer((first + step - 1) % size + 1, 0))
                    .join()
                    .map(Status::leader)
                    .orElse(0);
            if (leader != 0) {
                return leader;
            }
        }
        throw noLeader();
    }

    /** The log's leader, by the word of most of some validators. It does not wait for the rest. */
    public int leader(List<Integer> validators) {
        Map<Integer, Integer> named = new ConcurrentHashMap<>();
        CompletableFuture<Void> agreed = new CompletableFuture<>();
        CompletableFuture<?>[] asked = validators.stream()
                .map(validator -> status(new Peer(validator, 0)).thenAccept(status -> {
                    int leader = status.map(Status::leader).orElse(0);
                    if (leader != 0 && 2 * named.merge(leader, 1, Integer::sum) > validators.size()) {
                        agreed.complete(null);
                    }
                }))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.anyOf(agreed, CompletableFuture.allOf(asked)).join();
        return named.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow(Observer::noLeader)
                .getKey();
    }

    private static ClusterException noLeader() {
        return new ClusterException(false, "a fault names the log's leader, and no validator knows of one");
    }

    /** The auction's close by one process's word, once that process has its listing. */
    Optional<Long> closeNsAt(Peer peer, String auction) {
        return orNothing(client.reader().auctionAt(peer.validator(), peer.shard(), auction))
                .join()
                .map(AuctionInfo::closeNs);
    }

    /** Enrols and credits the accounts. */
    public void enrol(SigningKey exchange, List<AccountRow> accounts, Traders traders) {
        for (int from = 0; from < accounts.size(); from += ACCOUNTS_PER_ORDER) {
            int to = Math.min(accounts.size(), from + ACCOUNTS_PER_ORDER);
            List<Instruction.Enrolment> enrolments = IntStream.range(from, to)
                    .parallel()
                    .mapToObj(i -> new Instruction.Enrolment(
                            accounts.get(i).name(), traders.bidder(i).key().verifyingKey(), Optional.empty()))
                    .toList();
            List<Instruction.Transfer> credits = accounts.subList(from, to).stream()
                    .map(account -> new Instruction.Transfer(account.name(), new Money(account.funds())))
                    .toList();
            require(client.exchange(exchange).order(new Instruction.Enrol(enrolments)));
            require(client.exchange(exchange)
                    .order(new Instruction.Credit(credits.getFirst().account(), credits)));
        }
    }

    /** Gives each large trader twice its rows, since its copies take room too. The default covers the other accounts. */
    public void allow(SigningKey exchange, Workload workload) {
        int[] rows = new int[workload.accounts().size()];
        workload.bids().forEach(bid -> rows[bid.account()]++);
        long ofShard =
                Arrays.stream(rows).asLongStream().sum() / client.cluster().shards();
        long large = Math.min(ofShard / 100, EntryAllowances.DEFAULT);
        require(client.exchange(exchange)
                .order(new Instruction.Allow(IntStream.range(0, rows.length)
                        .filter(account -> rows[account] > large)
                        .mapToObj(account -> new Instruction.Allowance(
                                workload.accounts().get(account).name(), 2 * rows[account]))
                        .toList())));
    }

    /** Credits each winner of an auction with what it paid. */
    public void refund(SigningKey exchange, String auction) {
        Digest id = Futures.await(client.reader().auction(auction)).id();
        Map<String, Money> paid = Futures.await(client.reader().result(id)).result().lots().stream()
                .flatMap(lot -> lot.winner().stream())
                .collect(Collectors.toMap(Offer::account, Offer::amount, Money::plus, TreeMap::new));
        paid.entrySet().stream()
                .map(winner -> new Instruction.Transfer(winner.getKey(), winner.getValue()))
                .gather(Gatherers.windowFixed(Instruction.MAX_ROWS))
                .forEach(credits -> require(client.exchange(exchange)
                        .order(new Instruction.Credit(
                                auction + "-" + credits.getFirst().account(), credits))));
    }

    /** Gives accounts that have one day's funds those of the next. */
    public void changeFunds(SigningKey exchange, String reference, List<AccountRow> from, List<AccountRow> to) {
        for (int sign : List.of(1, -1)) {
            IntStream.range(0, to.size())
                    .filter(i -> Long.signum(to.get(i).funds() - from.get(i).funds()) == sign)
                    .mapToObj(i -> new Instruction.Transfer(
                            to.get(i).name(),
                            new Money(Math.abs(to.get(i).funds() - from.get(i).funds()))))
                    .gather(Gatherers.windowFixed(ACCOUNTS_PER_ORDER))
                    .forEach(transfers -> {
                        String unique =
                                reference + "-funds-" + transfers.getFirst().account();
                        require(client.exchange(exchange)
                                .order(
                                        sign > 0
                                                ? new Instruction.Credit(unique, transfers)
                                                : new Instruction.PayOut(unique, transfers)));
                    });
        }
    }

    public void list(SigningKey exchange, Listing listing, List<LotRow> lots) {
        require(client.exchange(exchange)
                .list(
                        listing,
                        lots.stream().map(lot -> new Money(lot.reserve())).toList()));
    }

    @Override
    public void close() {
        network.close();
    }

    private static void require(CompletableFuture<Outcome> order) {
        Outcome outcome = order.completeOnTimeout(null, ORDER_WITHIN.toSeconds(), TimeUnit.SECONDS)
                .join();
        if (outcome == null) {
            throw new ClusterException(
                    false, "an order of the exchange was not logged in " + ORDER_WITHIN.toSeconds() + " s");
        }
        if (outcome instanceof Outcome.Refused refused) {
            throw new ClusterException(true, "an order of the exchange was refused: " + refused.explanation());
        }
    }

    private static <T> CompletableFuture<Optional<T>> orNothing(CompletableFuture<T> answer) {
        return answer.orTimeout(ANSWER_WITHIN.toMillis(), TimeUnit.MILLISECONDS)
                .handle((value, _) -> Optional.ofNullable(value));
    }
}
