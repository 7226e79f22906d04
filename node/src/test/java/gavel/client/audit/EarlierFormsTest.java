package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.core.host.Host;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.legacy.EarlierSealer;
import gavel.protocol.tally.Status;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The same entries go to an auction of V5 that is open at the upgrade, and to one that is listed after it. */
class EarlierFormsTest {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Sealer.Bidder ANNA = new Sealer.Bidder(SigningKey.generate(RANDOM), 0);
    private static final Instruction SPARE = new Instruction.Allow(List.of(new Instruction.Allowance("anna", 100)));
    private static final long MARK = 7;

    private static Path folder;
    private static LocalRoster roster;
    private static Cluster cluster;
    private static Listing older;
    private static Listing newer;
    private static List<Fate> olderFates;
    private static List<Fate> newerFates;

    @BeforeAll
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void run(@TempDir Path temporary) throws Exception {
        folder = temporary;
        roster = new LocalRoster(
                folder, LocalRoster.create(folder, 4, 3, 1).roster().under(Edition.V5));
        cluster = roster.holdCeremony();
        long closeNs = Times.nowNs() + Duration.ofSeconds(15).toNanos();
        older = new Listing("older", closeNs, List.of(Listing.Lot.named("north")));
        newer = new Listing("newer", closeNs, older.lots());

        List<Node> nodes = start(EarlierFormsTest::knowingOnlyV5);
        try (Network network = new Network(cluster)) {
            Exchange exchange = network.client().exchange(LocalRoster.EXCHANGE);
            for (Instruction order : List.of(
                    new Instruction.Enrol(
                            List.of(new Instruction.Enrolment("anna", ANNA.key().verifyingKey(), Optional.empty()))),
                    new Instruction.Credit("opening", List.of(new Instruction.Transfer("anna", new Money(1_000)))),
                    SPARE)) {
                exchange.order(order).join();
            }
            exchange.list(older, List.of(Money.ZERO)).join();
            olderFates = new ArrayList<>(send(network.client(), older, ofRelease5(older)));
        } finally {
            nodes.forEach(Node::close);
        }

        nodes = start(host -> host);
        try (Network network = new Network(cluster)) {
            Client client = network.client();
            client.exchange(LocalRoster.EXCHANGE)
                    .list(newer, List.of(Money.ZERO))
                    .join();
            newerFates = new ArrayList<>(send(client, newer, ofRelease5(newer)));
            olderFates.addAll(send(client, older, oneMarkOnTwoLines(older)));
            newerFates.addAll(send(client, newer, oneMarkOnTwoLines(newer)));
            for (Listing listing : List.of(older, newer)) {
                client.reader().end(listing.id(cluster)).join();
                Credential key = new Credential.Key(LocalRoster.EXCHANGE);
                Exporter.export(client, listing.id(cluster), key, export(listing), Progress.NONE);
            }
        } finally {
            nodes.forEach(Node::close);
        }
    }

    @Test
    void theOlderAuctionKeepsItsBidsTakesNewOnesAndClosesUnderItsOwnRules() {
        assertThat(olderFates).hasSize(5).allMatch(Fate.Acknowledged.class::isInstance);
        assertThat(amounts(older, Status.WON)).containsExactly(90L);
        assertThat(amounts(older, Status.LOST)).containsExactlyInAnyOrder(30L, 50L);
        assertThat(amounts(older, Status.WITHDRAWN)).containsExactlyInAnyOrder(20L, 60L);
        assertThat(audit(export(older)).findings()).isEmpty();
    }

    @Test
    void theNewerRefusesThoseFormsAndItsMarksEndNothing() {
        assertThat(newerFates.subList(0, 3)).containsOnly(new Fate.Refused(Reason.OUTDATED_ENTRY));
        assertThat(amounts(newer, Status.WON)).containsExactly(60L);
        assertThat(amounts(newer, Status.LOST)).containsExactly(50L);
        assertThat(audit(export(newer)).findings()).isEmpty();
    }

    @Test
    void aQuorumThatTakesThemInAListingOfV6IsCaught(@TempDir Path copy) throws IOException {
        Export export = new Export(copy);
        for (String name : OnExportedDays.files(export(older))) {
            export.write(name, export(older).read(name));
        }
        Conspiracy quorum = new Conspiracy(roster, cluster);
        Command adoption = new Command.AdoptRules(Edition.V6, quorum.sign(0, Command.AdoptRules.statement(Edition.V6)));
        Order spare = Order.sign(cluster, LocalRoster.EXCHANGE, Times.nowNs(), SPARE);

        // The two change places, so that the adoption comes before the listing.
        quorum.log(export, command -> switch (command) {
            case Order order when order.instruction().equals(SPARE) -> adoption;
            case Command.AdoptRules _ -> spare;
            default -> command;
        });

        assertThat(audit(export).findings())
                .anyMatch(found -> found.kind() == Finding.Kind.CUT
                        && found.detail().contains("in a form that this auction does not take"));
    }

    /** A plain 90, an undated 20, and a conditional change of that to 30. */
    private static Entries ofRelease5(Listing listing) {
        Sealer sealer = new Sealer(cluster, listing.id(cluster));
        EarlierSealer earlier = new EarlierSealer(sealer);
        return Entries.concat(List.of(
                earlier.plain(List.of(bid(1, Revision.FIRST_DATE, Entries.NO_MARK, 90)), RANDOM),
                sealer.seal(List.of(bid(1, Revision.LEAST, Entries.NO_MARK, 20)), RANDOM),
                earlier.conditional(
                        bid(1, Revision.FIRST_DATE, Entries.NO_MARK, 30),
                        new Scope.Conditional(Revision.LEAST, false),
                        RANDOM)));
    }

    private static Entries oneMarkOnTwoLines(Listing listing) {
        return new Sealer(cluster, listing.id(cluster))
                .seal(
                        List.of(bid(2, Revision.FIRST_DATE, MARK, 60), bid(3, Revision.FIRST_DATE + 1, MARK, 50)),
                        RANDOM);
    }

    private static Sealer.Value bid(int line, long revision, long mark, long cents) {
        return Sealer.Value.bid(
                ANNA, 0, Line.numbered(line), new Revision(revision), mark, new Money(cents), new Money(100));
    }

    private static List<Fate> send(Client client, Listing listing, Entries entries) {
        Bidding bidding = client.bidding(listing.id(cluster), listing.closeNs(), 0);
        return Futures.all(bidding.send(entries)).join();
    }

    private static List<Long> amounts(Listing listing, Status status) {
        Export export = export(listing);
        return new RowList(Settled.read(cluster, export, listing.id(cluster)).result(), export.read(Export.rows(0)))
                .rows()
                .filter(row -> row.status() == status)
                .map(row -> row.amount().orElseThrow().cents())
                .toList();
    }

    private static Export export(Listing listing) {
        return new Export(folder.resolve(listing.name()));
    }

    private static Audit audit(Export export) {
        return Audit.of(cluster, export, AuditChain.empty(cluster), Set.of(), Progress.NONE);
    }

    private static List<Node> start(UnaryOperator<Host> wrap) throws IOException {
        List<Node> nodes = new ArrayList<>();
        for (int validator = 1; validator <= cluster.size(); validator++) {
            nodes.add(Node.start(roster.config(validator), wrap, (_, _) -> true));
        }
        return nodes;
    }

    private static Host knowingOnlyV5(Host host) {
        return (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, arguments) ->
                        method.getName().equals("newestRules") ? Edition.V5 : method.invoke(host, arguments));
    }
}
