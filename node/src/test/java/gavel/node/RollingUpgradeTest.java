package gavel.node;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Handover;
import gavel.client.Network;
import gavel.client.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.keys.KeyFolder;
import gavel.node.net.Protocols;
import gavel.node.watch.Doctor;
import gavel.node.watch.Finding;
import gavel.node.watch.Health;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Another build is this one with other versions of the protocol. The cluster starts as one of 4.0.0. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingUpgradeTest {
    private static final int OLD = Protocols.OF_THIS_BUILD.oldest();
    private static final int PRESENT = Protocols.OF_THIS_BUILD.newest();
    private static final int LATER = PRESENT + 1;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final SigningKey ANNA = SigningKey.generate(RANDOM);

    private final List<Node> nodes = new ArrayList<>();
    private LocalRoster roster;
    private Network network;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        roster = new LocalRoster(
                folder, LocalRoster.create(folder, 4, 3, 1).roster().under(Edition.V4));
        network = new Network(roster.holdCeremony());
        for (int validator = 1; validator <= 4; validator++) {
            nodes.add(Node.start(roster.config(validator), new Protocols(OLD, OLD)));
        }
    }

    @AfterEach
    void stop() {
        network.close();
        nodes.forEach(Node::close);
    }

    @Test
    void validatorsUpgradeOneAtATimeDuringBiddingAndLoseNoBid() throws Exception {
        Client client = network.client();
        Exchange exchange = client.exchange(LocalRoster.EXCHANGE);
        var enrolment = new Instruction.Enrolment("anna", ANNA.verifyingKey(), Optional.empty());
        exchange.order(new Instruction.Enrol(List.of(enrolment))).join();
        long closeNs = Times.nowNs() + Duration.ofHours(1).toNanos();
        exchange.list(new Listing("day", closeNs, List.of(Listing.Lot.named("north"))), List.of(new Money(100)))
                .join();
        var day = client.reader().auction("day").join();
        Bidding bidding = client.bidding(day.id(), closeNs, 0);
        var draft = new Sealer.Draft(new Sealer.Bidder(ANNA, 0), 0, new Money(5), Money.ZERO, Optional.empty());
        List<CompletableFuture<Fate>> fates = new CopyOnWriteArrayList<>();
        Runnable bid = () -> fates.addAll(bidding.send(bidding.sealer().bids(List.of(draft), RANDOM)));

        try (var bidder = Executors.newSingleThreadScheduledExecutor()) {
            var _ = bidder.scheduleWithFixedDelay(bid, 0, 20, TimeUnit.MILLISECONDS);
            for (int validator = 1; validator <= nodes.size(); validator++) {
                assertThat(rulesOfANewListing()).isEqualTo(Edition.V4);
                Node node = restart(validator, Protocols.OF_THIS_BUILD);
                await(
                        "all vote again",
                        () -> node.health().ready() && node.health().voting() == nodes.size());
                for (Health.Neighbour peer : node.health().peers()) {
                    assertThat(peer.protocol()).contains(peer.validator() < validator ? PRESENT : OLD);
                }
                bid.run();
                assertThat(fates).allMatch(fate -> fate.join() instanceof Fate.Acknowledged);
            }
            await("the rules change", () -> rulesOfANewListing() == Edition.V5);
            assertThat(client.reader().auction("day").join().rules()).isEqualTo(Edition.V4);
        }

        assertThat(fates).allMatch(fate -> fate.join() instanceof Fate.Acknowledged);
        Entries held = client.reader()
                .entries(day, "anna", ANNA, List.of(), Duration.ofSeconds(30))
                .join()
                .entries();
        assertThat(held.count()).isEqualTo(fates.size());
    }

    @Test
    void aValidatorThatLacksTheAdoptedRulesCountsAsDown() throws Exception {
        upgradeAll();
        Node old = restart(4, new Protocols(OLD, OLD));
        await(
                "it has recovered, and is heard",
                () -> old.health().active()
                        && !old.health().refilling()
                        && nodes.getFirst().health().peers().stream()
                                .anyMatch(
                                        peer -> peer.alive() && peer.protocol().equals(Optional.of(OLD))));

        assertThat(nodes.getFirst().health().voting()).isEqualTo(3);
        assertThat(Doctor.examine(roster.config(1)).toString())
                .contains("stopping this one leaves no quorum", "until they upgrade: v4");
    }

    @Test
    void theLogDoesNotEndWhileTheNextClusterLacksItsRules(@TempDir Path folder) throws Exception {
        upgradeAll();
        Client old = network.client();
        List<Roster.Member> members =
                LocalRoster.create(folder, 2, 2, 1).roster().members();
        LocalRoster next = new LocalRoster(
                folder,
                new Roster(
                                "test",
                                2,
                                2,
                                1,
                                roster.roster().exchange(),
                                Optional.of(old.cluster().id()),
                                members)
                        .under(Edition.V4));
        try (Network heir = new Network(next.holdCeremony())) {
            for (int validator = 1; validator <= old.cluster().size(); validator++) {
                KeyFolder.open(roster.config(validator).keys())
                        .accept(heir.client().cluster().id());
            }
            Handover handover = new Handover(old, LocalRoster.EXCHANGE, heir.client(), LocalRoster.EXCHANGE);
            try (Node one = Node.start(next.config(1));
                    Node two = Node.start(next.config(2), new Protocols(OLD, OLD))) {
                await(
                        "both are ready",
                        () -> one.health().ready() && two.health().ready());
                assertThatThrownBy(() -> handover.run().join()).hasMessageContaining("upgrade all its validators");
                assertThat(old.reader().successor().join()).isEmpty();
            }
            try (Node one = Node.start(next.config(1));
                    Node two = Node.start(next.config(2))) {
                await(
                        "both have the rules",
                        () -> Stream.of(one.health(), two.health())
                                .allMatch(health ->
                                        health.ready() && health.edition().isPresent()));
                assertThat(handover.run().join()).isEqualTo(new Outcome.Applied());
            }
        }
    }

    @Test
    void aBuildWithNoVersionInCommonIsRefusedAndBothEndsSayWhy() throws Exception {
        restart(1, Protocols.OF_THIS_BUILD);
        Protocols foreign = new Protocols(LATER, LATER + 1);
        Node node = restart(4, foreign);
        String refusal = "it speaks %s, and this release speaks %s";

        await(
                "the others say why",
                () -> hasProblem(nodes.getFirst(), refusal.formatted(foreign, Protocols.OF_THIS_BUILD)));
        await("it says why", () -> hasProblem(node, refusal.formatted(Protocols.OF_THIS_BUILD, foreign)));
        assertThat(node.health().active()).isFalse();
        assertThat(Doctor.examine(roster.config(1)))
                .contains(new Finding(
                        "versions",
                        Finding.Level.FAIL,
                        "this release speaks %s, and has no version in common with v4"
                                .formatted(Protocols.OF_THIS_BUILD)))
                .noneMatch(finding -> finding.toString().contains("with v4; check firewalls"));
    }

    private Edition rulesOfANewListing() {
        Listing listing = new Listing(
                "trial", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
        Client client = network.client();
        client.exchange(LocalRoster.EXCHANGE)
                .list(listing, List.of(new Money(100)))
                .join();
        AuctionInfo listed = client.reader().auction("trial").join();
        client.exchange(LocalRoster.EXCHANGE)
                .cancel(listed.id(), "Only a trial")
                .outcome()
                .join();
        return listed.rules();
    }

    private void upgradeAll() throws Exception {
        for (int validator = 1; validator <= nodes.size(); validator++) {
            Node node = restart(validator, Protocols.OF_THIS_BUILD);
            await("it is ready", () -> node.health().ready());
        }
        await(
                "the rules change",
                () -> nodes.stream().allMatch(node -> node.health().edition().isPresent()));
    }

    private Node restart(int validator, Protocols protocols) throws Exception {
        nodes.get(validator - 1).close();
        nodes.set(validator - 1, Node.start(roster.config(validator), protocols));
        return nodes.get(validator - 1);
    }

    private static boolean hasProblem(Node node, String problem) {
        return node.health().peers().stream().anyMatch(peer -> peer.problem().equals(Optional.of(problem)));
    }
}
