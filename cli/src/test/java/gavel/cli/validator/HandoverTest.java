package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Credential;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.audit.AuditChain;
import gavel.client.exchange.Handover;
import gavel.core.message.LogMessage;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handover cannot be undone, so no slip in giving it may leave the balances where nobody can move them. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandoverTest {
    private static final int OLD = 1;
    private static final int NEXT = 2;
    private static final int TRIAL = 3;
    private static final int TRIALS_NEXT = 4;
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    @TempDir
    Path folder;

    private Administrator admin;
    private String founding;
    private Cluster next;

    @BeforeEach
    void openTheBooks() throws Exception {
        admin = new Administrator(folder);
        founding = "--name grid --exchange "
                + admin.ok("exchange create-key @exchange.key").strip();
        start(OLD, founding);
        next = start(NEXT, "--after " + file(OLD));
        write("anna.csv", admin.ok("account create anna --dir @anna"));
        write("money.csv", "account,amount\nanna,12.34\n");
        admin.ok(exchange(OLD, "enrol @anna.csv"));
        admin.ok(exchange(OLD, "credit @money.csv --reference first"));
    }

    @AfterEach
    void stopAll() {
        admin.close();
    }

    @Test
    void theLogDoesNotEndForAClusterThatHasInheritedFromAnother() throws Exception {
        start(TRIAL, founding);
        start(TRIALS_NEXT, "--after " + file(TRIAL));
        admin.ok(handOver(TRIAL, TRIALS_NEXT));

        Administrator.Ran slip = admin.gavel(handOver(OLD, TRIALS_NEXT));
        admin.ok(exchange(OLD, "credit @money.csv --reference second"));
        assertThat(slip.exit()).isEqualTo(1);
        assertThat(slip.text()).contains("was made to take over from cluster");

        admin.ok(handOver(OLD, NEXT));
        assertThat(admin.ok(exchange(NEXT, "accounts"))).contains("24.68 free");
        admin.refused(handOver(OLD, TRIALS_NEXT), 1, "was made to take over from cluster");
    }

    @Test
    void aHandoverThatWasCutShortKeepsItsHeir() throws Exception {
        start(TRIAL, founding);
        try (Network network = new Network(ClusterFile.read(folder.resolve(OLD + "/a/cluster.json")))) {
            Exchange exchange = network.client().exchange(KeyFile.read(folder.resolve("exchange.key")));
            assertThat(Futures.await(exchange.order(Instruction.HandOver.to(next))))
                    .isEqualTo(new Outcome.Applied());
        }
        admin.refused(handOver(TRIAL, NEXT), 1, "was made to take over from cluster");
        admin.ok(handOver(OLD, NEXT));
        assertThat(admin.ok(exchange(NEXT, "accounts"))).contains("12.34 free");
    }

    @Test
    void aClusterThatHoldsNoEarlierNamesHasThemRecalledBeforeItHandsOver() throws Exception {
        Cluster third = start(TRIAL, "--after " + file(NEXT));
        admin.ok(handOver(OLD, NEXT));
        admin.ok(handOver(NEXT, TRIAL));

        Credential exchange = new Credential.Key(KeyFile.read(folder.resolve("exchange.key")));
        try (Network network = new Network(next)) {
            Instruction none = new Instruction.Recall(List.of());
            assertThat(Futures.await(network.client().auditReader().blocks(2, 3, exchange)))
                    .map(block ->
                            block.body().order().orElseThrow().instruction().topic())
                    .containsExactly(
                            none.topic(), Instruction.HandOver.to(third).topic());
        }
        assertThat(admin.ok(exchange(TRIAL, "accounts"))).contains("12.34 free");
    }

    @Test
    void noLaterClusterListsAnEarlierOnesNameSoNoRepeatReachesAcross() throws Exception {
        write("lots.csv", "lot,reserve\nnorth,1\n");
        String list = "list @lots.csv --close +1h --name ";
        admin.ok(exchange(OLD, list + "peak"));
        admin.ok(exchange(OLD, "cancel peak --reason Moving"));
        start(TRIAL, "--after " + file(NEXT));
        admin.ok(handOver(OLD, NEXT));
        admin.refused(exchange(NEXT, list + "peak"), 1, "an earlier cluster had an auction of this name");
        admin.ok(handOver(NEXT, TRIAL));

        admin.refused(exchange(TRIAL, list + "peak"), 1, "an earlier cluster had an auction of this name");
        admin.refused(exchange(TRIAL, "postpone @lots.csv --close +2h --name peak --reason Fault"), 1, "no auction");
        admin.ok(exchange(TRIAL, list + "peak-2"));

        write("names.csv", "auction\nancient\n");
        admin.ok(exchange(TRIAL, "recall @names.csv"));
        assertThat(admin.ok(exchange(TRIAL, "recall @names.csv"))).contains("already");
        admin.refused(exchange(TRIAL, list + "ancient"), 1, "an earlier cluster had an auction of this name");
    }

    @Test
    void aSecondHeirOfTheSameClusterIsRefused() throws Exception {
        start(TRIALS_NEXT, "--after " + file(OLD));
        admin.accept(next);
        admin.ok(handOver(OLD, NEXT));
        admin.refused(handOver(OLD, TRIALS_NEXT), 1, "has handed over to cluster " + next.id());
    }

    @Test
    void aRepeatNeedsOneOldValidatorWhateverTheQuorum() {
        admin.ok(handOver(OLD, NEXT));
        admin.stop("1/a/validator-0.json", "1/b/validator-0.json");

        admin.ok(handOver(OLD, NEXT));
        assertThat(admin.ok(exchange(NEXT, "accounts"))).contains("12.34 free");
    }

    @Test
    void itEndsOnlyOnceEveryOldValidatorInReachCanStandAlone() {
        AtomicInteger lost = new AtomicInteger();
        admin.deafen(
                "1/c/validator-0.json",
                (_, message) -> message instanceof LogMessage.Vouch
                        || (message instanceof LogMessage.Vouched && lost.incrementAndGet() <= 6));
        admin.ok(handOver(OLD, NEXT));
        admin.stop("1/a/validator-0.json", "1/b/validator-0.json");

        admin.ok(handOver(OLD, NEXT));
    }

    @Test
    void theExchangeIsToldThatItsCommandsGoToTheSuccessor() {
        String ready = "exchange ready --cluster " + file(OLD);
        admin.ok(ready);
        admin.ok(handOver(OLD, NEXT));

        assertThat(admin.gavel(ready).notes()).contains("handed over to cluster " + next.id());
        admin.ok(handOver(OLD, NEXT));
        assertThat(admin.gavel(exchange(OLD, "accounts")).notes()).contains("handed over to cluster " + next.id());
        assertThat(admin.gavel(exchange(NEXT, "accounts")).notes()).doesNotContain("handed over");
    }

    @Test
    void aClusterThatAwaitsItsHandoverDoesNotAnswerForTheBooks() {
        admin.ok(exchange(OLD, "pay-out @money.csv --reference paid"));
        String ready = "exchange ready --cluster " + file(NEXT);
        List<String> reads = List.of(
                exchange(NEXT, "accounts"),
                exchange(NEXT, "payouts"),
                exchange(NEXT, "payouts --reference paid"),
                "account show --account @anna --cluster " + file(NEXT));

        reads.forEach(read -> admin.refused(read, 1, "has not yet taken over"));
        Administrator.Ran early = admin.gavel(ready);
        assertThat(early.exit()).isEqualTo(3);
        assertThat(early.notes()).contains("has not yet taken over");

        admin.ok(handOver(OLD, NEXT));
        admin.ok(ready);
        reads.forEach(admin::ok);
    }

    @Test
    void aMinorityIsNotBelievedThatTheHandoverIsStillAwaited() throws Exception {
        start(TRIAL, "--after " + file(OLD), 2);
        admin.stop(TRIAL + "/a/validator-0.json", TRIAL + "/b/validator-0.json");

        Administrator.Ran ready = admin.gavel("exchange ready --cluster " + file(TRIAL));
        assertThat(ready.exit()).isEqualTo(3);
        assertThat(ready.notes()).doesNotContain("has not yet taken over");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAuditDoesNotTakeInheritedBalancesAsProved(boolean byAnOldRelease) throws Exception {
        int from = byAnOldRelease ? TRIAL : OLD;
        int to = byAnOldRelease ? TRIALS_NEXT : NEXT;
        if (byAnOldRelease) {
            handOverInTheFirstForm();
        } else {
            admin.ok(handOver(from, to));
        }
        String audit = holdAndExport(to, "first");
        admin.refused(audit, 3, "with which the previous cluster handed over");
        String inherited = admin.gavel(audit).text().replaceFirst("(?s).*keys of checkpoint (\\w+).*", "$1");
        assertThat(admin.ok(audit + " --trust " + inherited)).contains("PASSED ON TRUST");

        admin.ok(handOver(from, to));
        assertThat(admin.ok(holdAndExport(to, "second")))
                .as("after a repeat of the handover")
                .contains("PASSED ON TRUST");
    }

    @Test
    void anAuditOfTheHandoverProvesWhatTheNextClusterInherits() throws Exception {
        String last = holdAndExport(OLD, "last");
        admin.ok(exchange(OLD, "credit @money.csv --reference late"));
        String handover =
                "audit handover --key @exchange.key --chain @audits-%d.json --next-chain @audits-%d.json --cluster %s"
                        .formatted(OLD, NEXT, file(OLD));
        admin.refused(handover, 3, "has handed over");
        admin.ok(handOver(OLD, NEXT));
        String first = holdAndExport(NEXT, "first");

        admin.refused(handover, 3, "the result of last");
        admin.refused(first, 3, "'gavel audit handover' would prove");
        admin.ok(last);
        assertThat(admin.ok(handover)).endsWith("PASSED\n");
        assertThat(admin.ok(first)).endsWith("PASSED\n");

        Path file = folder.resolve("audits-" + NEXT + ".json");
        AuditChain chain = AuditChain.read(next, file);
        AuditChain.Link proved = chain.links().getFirst();
        chain.with(new AuditChain.Link(
                        proved.name(), proved.height(), proved.block(), Optional.of(Digest.ZERO), List.of()))
                .write(file);
        admin.refused(first, 1, "the inherited state is signed by a quorum, and is not what the audit of the handover");
    }

    /** Returns the command that audits it. */
    private String holdAndExport(int cluster, String name) throws IOException {
        write("lots.csv", "lot,reserve\nnorth,1\n");
        admin.ok(exchange(cluster, "list @lots.csv --close +3s --name " + name));
        admin.ok("auction results --wait --auction %s --cluster %s".formatted(name, file(cluster)));
        String export =
                "audit export %s --out @%s --key @exchange.key --cluster %s".formatted(name, name, file(cluster));
        Administrator.Ran exported = admin.gavel(export);
        while (exported.text().contains("is not settled yet")) {
            exported = admin.gavel(export);
        }
        assertThat(exported.exit()).as(exported.text()).isZero();
        return "audit @%s --chain @audits-%d.json --cluster %s".formatted(name, cluster, file(cluster));
    }

    /** That form cannot name a roster that has an edition. */
    private void handOverInTheFirstForm() throws Exception {
        Cluster old = start(TRIAL, founding, MEMBERS.size(), Edition.V4);
        next = start(TRIALS_NEXT, "--after " + file(TRIAL));
        SigningKey key = KeyFile.read(folder.resolve("exchange.key"));
        try (Network from = new Network(old);
                Network to = new Network(next)) {
            from.client()
                    .exchange(key)
                    .order(new Instruction.HandOver(next.roster(), next.key()))
                    .join();
            CertifiedCheckpoint last = null;
            while (last == null) {
                last = Handover.finalState(from.client()).join().orElse(null);
            }
            byte[] page = from.client()
                    .auditReader()
                    .page(last.checkpoint(), 0, new Credential.Key(key))
                    .join();
            Roster roster = old.roster();
            var unnamed = new Instruction.RosterV1(
                    roster.name(),
                    roster.epoch(),
                    roster.threshold(),
                    roster.shards(),
                    roster.exchange(),
                    roster.members());
            to.client()
                    .exchange(key)
                    .order(new Instruction.InheritV1(unnamed, old.key(), last, 0, page))
                    .join();
        }
    }

    /** All three make the quorum, so that an answer with no proof takes them all. */
    private Cluster start(int cluster, String options) throws Exception {
        return start(cluster, options, MEMBERS.size());
    }

    private Cluster start(int cluster, String options, int threshold) throws Exception {
        return start(cluster, options, threshold, Edition.NEWEST);
    }

    private Cluster start(int cluster, String options, int threshold, Edition rules) throws Exception {
        MEMBERS.forEach(name -> admin.init(cluster, name, 1, ""));
        Cluster made = admin.accept(admin.holdCeremony(cluster, MEMBERS, options + " --threshold " + threshold, rules));
        admin.start(MEMBERS.stream()
                .map(name -> cluster + "/" + name + "/validator-0.json")
                .toArray(String[]::new));
        return made;
    }

    private void write(String name, String text) throws IOException {
        Files.writeString(folder.resolve(name), text);
    }

    private static String handOver(int from, int to) {
        return exchange(from, "hand-over --to " + file(to));
    }

    private static String exchange(int cluster, String command) {
        return "exchange " + command + " --key @exchange.key --cluster " + file(cluster);
    }

    private static String file(int cluster) {
        return "@" + cluster + "/a/cluster.json";
    }
}
