package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ScriptedCluster.Asked;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntrySearchTest extends OnScriptedCluster {
    private static final SigningKey KEY = SigningKey.generate(new Random(1));
    private static final Digest AUCTION = new Digest(1, 2, 3, 4);
    private static final AuctionInfo OPEN = new AuctionInfo(AUCTION, "day", 0, 1, Stage.OPEN, Optional.empty());
    private static final AuctionKeys KEYS = new AuctionKeys(KEY.verifyingKey(), List.of(), false);

    @Test
    void oneHolderInAQuorumIsEnoughAndAllPagesAreUnited() {
        List<Entries> few = List.of(entry(KEY, 1), entry(KEY, 2), entry(KEY, 3));
        // Any quorum of 7 has one of the last 4 to be asked.
        servers.script = asked -> answer(asked, List.of(), asked.turn() < 6 ? List.of() : few);
        assertThat(search(List.of(slot(few.getFirst())))).containsExactlyInAnyOrder(few.get(1), few.get(2));
    }

    @Test
    void liarsCanNeitherInventAnEntryNorHoldUpTheSearch() {
        byte[] forged = entry(KEY, 1).bytes();
        forged[Entries.LOT_AT + 1]++;
        Entries anothers = entry(SigningKey.generate(new Random(2)), 1);
        Entries real = entry(KEY, 2);
        servers.script = asked -> {
            switch (asked.turn()) {
                case 0 -> asked.reply(page(new Entries(forged), false));
                case 1 -> asked.reply(page(anothers, false));
                case 2 -> asked.reply(page(Entries.NONE, true));
                default -> answer(asked, List.of(), List.of(real));
            }
        };
        assertThat(search(List.of())).containsExactly(real);
    }

    @Test
    void aForgeryOnHonestDisksHidesNothing() {
        byte[] forged = entry(KEY, 1).bytes();
        forged[Entries.SIGNATURE_AT + 40]++;
        Entries real = entry(KEY, 1);
        servers.script = asked ->
                asked.reply(page(isChecked(asked) ? real : Entries.concat(List.of(real, new Entries(forged))), false));
        assertThat(search(List.of())).containsExactly(real);
    }

    @Test
    void whenAllAreSlowNoMoreAreAsked() {
        servers.script = _ -> {};
        network.client()
                .reader()
                .entries(OPEN, "anna", KEY, List.of(), Duration.ofSeconds(2))
                .join();
        assertThat(servers.heard).isNotEmpty().hasSizeLessThanOrEqualTo(ScriptedCluster.QUORUM);
    }

    @Test
    void busyValidatorsAreAskedEverMoreSeldom() {
        servers.script = asked -> asked.fail(503, "too many requests are waiting");
        network.client()
                .reader()
                .entries(OPEN, "anna", KEY, List.of(), Duration.ofSeconds(2))
                .join();
        assertThat(servers.heard).isNotEmpty().hasSizeLessThanOrEqualTo(6 * ScriptedCluster.QUORUM);
    }

    @Test
    void asManyAsMayBeSilentAreReplaced() {
        servers.script = asked -> {
            if (asked.turn() >= ScriptedCluster.SIZE - ScriptedCluster.QUORUM) {
                answer(asked, List.of(), List.of());
            }
        };
        // Less than the time after which a search asks everyone in any case.
        FoundEntries found = network.client()
                .reader()
                .entries(OPEN, "anna", KEY, List.of(), Duration.ofMillis(3_900))
                .join();
        assertThat(found.shortfall()).isEmpty();
    }

    @Test
    void everyoneIsAskedIfTheFirstSparesAreSilentToo() {
        servers.script = asked -> {
            if (asked.turn() < ScriptedCluster.QUORUM - 1 || asked.turn() == ScriptedCluster.SIZE - 1) {
                answer(asked, List.of(), List.of());
            }
        };
        assertThat(read(network.client(), List.of()).shortfall()).isEmpty();
    }

    @Test
    void oneSilentValidatorDoesNotBringInAllTheRest() {
        servers.script = asked -> {
            if (asked.turn() > 0) {
                // Slow first answers give the spares as long, which is enough on a busy machine.
                CompletableFuture.delayedExecutor(
                                asked.turn() < ScriptedCluster.QUORUM ? 500 : 100, TimeUnit.MILLISECONDS)
                        .execute(() -> answer(asked, List.of(), List.of()));
            }
        };
        Client client = network.client(ScriptedCluster.SIZE);
        client.connect(0).join();
        assertThat(read(client, List.of()).shortfall()).isEmpty();
        assertThat(servers.heard).hasSizeLessThan(ScriptedCluster.SIZE);
    }

    @Test
    void fewerThanAQuorumProveNothing() {
        servers.script = asked -> {
            if (asked.turn() < ScriptedCluster.QUORUM - 1) {
                answer(asked, List.of(), List.of());
            } else {
                asked.fail(500, "broken");
            }
        };
        assertThatThrownBy(() -> search(List.of()))
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining("7 validators must list the account's entries");
    }

    @Test
    void butWhatTheyHaveShownIsKeptForACallerThatGoesOnWithoutOne() {
        Entries real = entry(KEY, 1);
        IntStream.rangeClosed(ScriptedCluster.QUORUM, ScriptedCluster.SIZE).forEach(servers::stop);
        servers.script = asked -> answer(asked, List.of(), asked.validator() == 1 ? List.of(real) : List.of());
        FoundEntries found = read(network.client(), List.of());
        assertThat(found.entries()).isEqualTo(real);
        assertThat(found.shortfall()).isPresent();
        assertThat(found.timeNs()).isEmpty();
    }

    @Test
    void validatorsThatFailFirstDoNotHideThatTheOthersRefuse() {
        servers.script = asked -> {
            if (asked.turn() < ScriptedCluster.SIZE - ScriptedCluster.QUORUM) {
                asked.fail(500, "broken");
            } else {
                CompletableFuture.delayedExecutor(20L * asked.turn(), TimeUnit.MILLISECONDS)
                        .execute(() -> asked.fail(403, "no account has this key"));
            }
        };
        assertThatThrownBy(() -> search(List.of()))
                .isInstanceOfSatisfying(
                        ClusterException.class, e -> assertThat(e.isRefusal()).isTrue());
    }

    /** Each case has its own servers, since a read's spare questions may arrive after it has ended. */
    @ParameterizedTest
    @ValueSource(ints = {40, 5_000})
    void theUsualReadIsOneQuestionToEachOfAQuorumAndBringsTheTime(int count) {
        List<Digest> known = Stream.generate(new Random(3)::nextLong)
                .map(prefix -> new Digest(prefix, 0, 0, 0))
                .limit(count)
                .toList();
        servers.script = asked -> answer(asked, known, count == 40 ? List.of(entry(KEY, 1)) : List.of());
        Client client = network.client();
        long timeNs = read(client, known).complete().timeNs().orElseThrow();
        assertThat(client.clock().passedNs().orElseThrow()).isGreaterThanOrEqualTo(timeNs);
        assertThat(servers.heard).map(Asked::validator).doesNotHaveDuplicates();
        assertThat(servers.heard).map(Asked::path).containsOnly(Urls.ownEntries(AUCTION));
        assertThat(servers.heard).noneMatch(EntrySearchTest::isChecked);
    }

    @Test
    void aReadThatRunsOutOfPatienceGivesNoTime() {
        servers.script = _ -> {};
        Client client = network.client();
        FoundEntries found = client.reader()
                .entries(OPEN, "anna", KEY, List.of(), Duration.ofMillis(50))
                .join();
        assertThat(found.shortfall().orElseThrow().isRefusal()).isFalse();
        assertThat(found.timeNs()).isEmpty();
        assertThat(client.clock().passedNs()).isEmpty();
    }

    @Test
    void ofACancelledListingOnlyValidatorsThatHaveLoggedItsEndAreToAnswer() {
        servers.script = asked -> answer(asked, List.of(), List.of());
        AuctionInfo cancelled = new AuctionInfo(AUCTION, "day", 0, 1, Stage.CANCELLED, Optional.of("storm"));
        network.client()
                .reader()
                .entries(cancelled, "anna", KEY, List.of(), Futures.PATIENCE)
                .join();
        assertThat(servers.heard)
                .isNotEmpty()
                .allMatch(asked ->
                        Wire.decode(EntryQuestion.class, asked.body()).body().afterEnd());
    }

    @Test
    void aFolderThatKnowsMuchListsOnlyTheGroupThatDiffers() {
        Random random = new Random(3);
        List<Digest> known = Stream.generate(() -> new Digest(random.nextLong(), 0, 0, 0))
                .limit(200_000)
                .toList();
        Entries unknown = entry(KEY, 1);
        servers.script = asked -> answer(asked, known, List.of(unknown));
        assertThat(search(known)).containsExactly(unknown);
        assertThat(servers.heard).allMatch(asked -> asked.body().length < 10_000);
    }

    private List<Entries> search(List<Digest> known) {
        Entries found = read(network.client(), known).complete().entries();
        return IntStream.range(0, found.count()).mapToObj(found::only).toList();
    }

    private static FoundEntries read(Client client, List<Digest> known) {
        return client.reader()
                .entries(OPEN, "anna", KEY, known, Futures.PATIENCE)
                .join();
    }

    private static boolean isChecked(Asked asked) {
        return Wire.decode(EntryQuestion.class, asked.body()).body().checked();
    }

    private static Replies.OwnEntries page(Entries entries, boolean more) {
        return new Replies.OwnEntries(Times.nowNs(), true, KEYS, new byte[0], entries, more);
    }

    /** As an honest validator whose pages hold one entry. It holds {@code entries}, and more with {@code slots}. */
    private void answer(Asked asked, List<Digest> slots, List<Entries> entries) {
        EntryQuestion question = Wire.decode(EntryQuestion.class, asked.body());
        EntryQuestion.Body body = question.body();
        BitSet groups = BitSet.valueOf(body.groups());
        if (!question.verify(servers.cluster, AUCTION) || body.validator() != asked.validator()) {
            asked.fail(401, "not signed for this validator");
        } else if (groups.isEmpty()) {
            SlotPrefixes held = new SlotPrefixes(
                    Stream.concat(slots.stream(), entries.stream().map(EntrySearchTest::slot))
                            .mapToLong(SlotPrefixes::prefix));
            asked.reply(new Replies.OwnEntries(Times.nowNs(), true, KEYS, held.sums(body.salt()), Entries.NONE, false));
        } else {
            SlotPrefixes known = SlotPrefixes.decode(body.known());
            List<Entries> unknown = entries.stream()
                    .filter(entry -> groups.get(SlotPrefixes.group(SlotPrefixes.prefix(slot(entry)))))
                    .filter(entry -> !known.has(SlotPrefixes.prefix(slot(entry))))
                    .toList();
            asked.reply(page(unknown.stream().findFirst().orElse(Entries.NONE), unknown.size() > 1));
        }
    }

    private Entries entry(SigningKey key, int revision) {
        return new Sealer(servers.cluster, AUCTION)
                .seal(
                        List.of(Sealer.Value.withdrawal(
                                new Sealer.Bidder(key, 0),
                                0,
                                Line.FIRST,
                                new Revision(Revision.LEAST + revision),
                                Entries.NO_MARK)),
                        new Random(revision));
    }

    private static Digest slot(Entries entry) {
        return entry.slot(AUCTION, 0, 0);
    }
}
