package gavel.node;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.client.exchange.Handover;
import gavel.core.message.LogMessage;
import gavel.crypto.sign.SigningKey;
import gavel.node.keys.KeyFolder;
import gavel.node.watch.Doctor;
import gavel.node.watch.Finding;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import java.io.IOException;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster whose roster has the first rules. Another release is this one with another protocol. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpgradeTest {
    private final List<Node> nodes = new ArrayList<>();
    private LocalRoster roster;
    private Network network;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        roster = new LocalRoster(
                folder, LocalRoster.create(folder, 4, 3, 1).roster().under(Edition.V4));
        network = new Network(roster.holdCeremony());
        for (int validator = 1; validator <= 4; validator++) {
            nodes.add(Node.start(roster.config(validator)));
        }
    }

    @AfterEach
    void stop() {
        network.close();
        nodes.forEach(Node::close);
    }

    @Test
    void itsFirstListingHasTheNewestRules() {
        Client client = network.client();
        Listing listing =
                new Listing("day", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
        client.exchange(LocalRoster.EXCHANGE)
                .list(listing, List.of(new Money(100)))
                .join();
        assertThat(client.reader().auction("day").join().rules()).isEqualTo(Edition.NEWEST);
    }

    @Test
    void validatorsRestartOneAtATimeDuringBiddingAndLoseNoBid() throws Exception {
        SecureRandom random = new SecureRandom();
        SigningKey anna = SigningKey.generate(random);
        Client client = network.client();
        Exchange exchange = client.exchange(LocalRoster.EXCHANGE);
        var enrolment = new Instruction.Enrolment("anna", anna.verifyingKey(), Optional.empty());
        exchange.order(new Instruction.Enrol(List.of(enrolment))).join();
        long closeNs = Times.nowNs() + Duration.ofHours(1).toNanos();
        exchange.list(new Listing("day", closeNs, List.of(Listing.Lot.named("north"))), List.of(new Money(100)))
                .join();
        var day = client.reader().auction("day").join();
        Bidding bidding = client.bidding(day.id(), closeNs, 0);
        List<CompletableFuture<Fate>> fates = new CopyOnWriteArrayList<>();
        Runnable bid = () -> {
            var value = Sealer.Value.onNewLine(
                    new Sealer.Bidder(anna, 0), 0, Revision.EARLIEST, new Money(5), Money.ZERO, random);
            fates.addAll(bidding.send(bidding.sealer().seal(List.of(value), random)));
        };

        try (var bidder = Executors.newSingleThreadScheduledExecutor()) {
            var _ = bidder.scheduleWithFixedDelay(bid, 0, 20, TimeUnit.MILLISECONDS);
            for (int at = 0; at < nodes.size(); at++) {
                nodes.get(at).close();
                Node node = Node.start(roster.config(at + 1));
                nodes.set(at, node);
                await(
                        "all vote again",
                        () -> node.health().ready() && node.health().voting() == nodes.size());
                bid.run();
                assertThat(fates).allMatch(fate -> fate.join() instanceof Fate.Acknowledged);
            }
        }

        assertThat(fates).allMatch(fate -> fate.join() instanceof Fate.Acknowledged);
        var held = client.reader()
                .entries(day, "anna", anna, List.of(), Duration.ofSeconds(30))
                .join();
        assertThat(held.entries().count()).isEqualTo(fates.size());
    }

    @Test
    void theLogDoesNotEndWhileTheNextClusterLacksItsRules(@TempDir Path folder) throws Exception {
        await("the rules change", () -> nodes.stream().allMatch(UpgradeTest::hasAdopted));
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
            try (Node one = startWithoutAdopting(next.config(1));
                    Node two = startWithoutAdopting(next.config(2))) {
                await(
                        "both are ready",
                        () -> one.health().ready() && two.health().ready());
                assertThatThrownBy(() -> handover.run().join()).hasMessageContaining("upgrade all its validators");
                assertThat(old.reader().successor().join()).isEmpty();
            }
            try (Node one = Node.start(next.config(1));
                    Node two = Node.start(next.config(2))) {
                await("both have the rules", () -> hasAdopted(one) && hasAdopted(two));
                assertThat(handover.run().join()).isEqualTo(new Outcome.Applied());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"-1, that, this", "1, this, that"})
    void aPeerWithAnotherProtocolIsRefusedAndBothEndsSayWhichMustUpgrade(int ahead, String ours, String theirs)
            throws Exception {
        int foreign = Release.PROTOCOL + ahead;
        nodes.removeLast().close();
        nodes.add(Node.start(roster.config(4), foreign));
        String refusal = "it speaks protocol %d, and this release speaks protocol %d: upgrade %s validator";

        await(
                "the others say why",
                () -> hasProblem(nodes.getFirst(), refusal.formatted(foreign, Release.PROTOCOL, ours)));
        await("it says why", () -> hasProblem(nodes.getLast(), refusal.formatted(Release.PROTOCOL, foreign, theirs)));
        assertThat(nodes.getLast().health().active()).isFalse();
        assertThat(Doctor.examine(roster.config(1)))
                .filteredOn(finding -> finding.level() == Finding.Level.FAIL)
                .anyMatch(finding -> finding.toString().contains("spoken by v4; install the same release"));
        assertThat(Doctor.examine(roster.config(1)).toString()).doesNotContain("with v4; check firewalls");
    }

    private static Node startWithoutAdopting(NodeConfig config) throws IOException {
        return Node.start(config, host -> host, (_, message) -> !(message instanceof LogMessage.RulesVote));
    }

    /** The adoption is the first block of these logs. */
    private static boolean hasAdopted(Node node) {
        return node.health().ready() && node.health().logHeight() > 0;
    }

    private static boolean hasProblem(Node node, String problem) {
        return node.health().peers().stream().anyMatch(peer -> peer.problem().equals(Optional.of(problem)));
    }
}
