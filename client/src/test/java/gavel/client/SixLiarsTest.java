package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster.Asked;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A read of 21 validators, whose time is nothing like this machine's. The first six to be asked lie, and of the next eight
 * only one holds the entry that has a receipt. The rest are silent, so the liars are always part of the quorum.
 */
class SixLiarsTest {
    private static final int SIZE = 21;
    private static final int QUORUM = 14;
    private static final int LIARS = 6;
    private static final SigningKey KEY = SigningKey.generate(new Random(1));
    private static final SigningKey LIARS_KEY = SigningKey.generate(new Random(2));
    private static final AuctionKeys KEYS = new AuctionKeys(KEY.verifyingKey(), List.of(), false);
    private static final AuctionInfo DAY =
            new AuctionInfo(new Digest(1, 2, 3, 4), "day", 0, 1, Stage.OPEN, Optional.empty());
    private static final long START_NS = Times.nowNs() + Duration.ofHours(5).toNanos();
    private static final long STOPWATCH_NS = System.nanoTime();

    private static ScriptedCluster servers;
    private static Network network;

    private final Entries held = bid(KEY, 190, START_NS);
    private final Entries confirmed = bid(KEY, 50, START_NS + 1_000_000_000);
    private final Set<Integer> lying = ConcurrentHashMap.newKeySet();
    private final Set<Integer> honest = ConcurrentHashMap.newKeySet();

    @BeforeAll
    static void start() throws Exception {
        servers = new ScriptedCluster(SIZE, QUORUM);
        network = new Network(servers.cluster);
    }

    @AfterAll
    static void stop() {
        network.close();
        servers.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, 0, 4_000_000_000_000_000_000L, Long.MAX_VALUE})
    void wildTimesMoveNoRevisionAndOmissionsHideNoEntry(long wildNs) {
        play(asked -> tell(asked, wildNs, true, KEYS, Entries.NONE), QUORUM - LIARS);
        long beforeNs = nowNs();
        FoundEntries found = read();
        assertThat(found.timeNs().orElseThrow()).isBetween(beforeNs, nowNs());
        assertThat(found.entries()).isEqualTo(confirmed);

        Revision before = Revision.at(nowNs());
        assertThat(network.client().bidding(DAY.id(), 0, 0).revision().join().value())
                .isBetween(before.value(), Revision.at(nowNs()).value());
    }

    @Test
    void anUncertifiedEntryIsListedButGetsNoReceipt() {
        play(asked -> tell(asked, 0, true, KEYS, held), QUORUM - LIARS);
        Entries found = read().entries();
        assertThat(IntStream.range(0, found.count()).mapToObj(found::only)).containsExactlyInAnyOrder(held, confirmed);

        servers.script = asked -> asked.reply(
                lying.contains(asked.validator())
                        ? servers.receipts(DAY.id(), 1, held, LIARS)
                        : Answers.all(1, new Answers.Pending()));
        assertThat(network.client().bidding(DAY.id(), 0, 0).lookUp(held).join())
                .singleElement()
                .isInstanceOf(Fate.Unknown.class);
    }

    @Test
    void theyCanNeitherVoidTheKeyNorAddOneOfTheirOwn() {
        AuctionKeys theirs = new AuctionKeys(LIARS_KEY.verifyingKey(), List.of(KEY.verifyingKey()), false);
        play(asked -> tell(asked, 0, false, theirs, Entries.NONE), QUORUM - LIARS);
        FoundEntries found = read();
        assertThat(found.voided()).isEmpty();
        assertThat(found.taken()).contains(KEY.verifyingKey());
        assertThat(found.hasLines()).isTrue();

        Entries invented = bid(LIARS_KEY, 999, Long.MAX_VALUE);
        play(asked -> tell(asked, 0, true, theirs, invented), SIZE - LIARS);
        assertThat(read().entries()).isEqualTo(confirmed);
    }

    @Test
    void theirRefusalIsNotBelieved() {
        play(asked -> asked.fail(403, "the exchange has revoked this key"), SIZE - LIARS);
        assertThat(read().entries()).isEqualTo(confirmed);
    }

    /** Gives each validator its part when it is first asked. The first honest one is the holder. */
    private void play(Consumer<Asked> lie, int honestAnswers) {
        lying.clear();
        honest.clear();
        servers.script = asked -> {
            int validator = asked.validator();
            if (lying.contains(validator) || (lying.size() < LIARS && lying.add(validator))) {
                lie.accept(asked);
            } else if (honest.contains(validator) || (honest.size() < honestAnswers && honest.add(validator))) {
                tell(asked, nowNs(), true, KEYS, honest.size() == 1 ? confirmed : Entries.NONE);
            }
        };
    }

    private static void tell(Asked asked, long clockNs, boolean hasLines, AuctionKeys keys, Entries entries) {
        asked.reply(
                asked.path().equals(Urls.STATUS)
                        ? new Status(servers.cluster.id(), asked.validator(), 0, clockNs, true, List.of(), 0, 0)
                        : new Replies.OwnEntries(clockNs, hasLines, keys, new byte[0], entries, false));
    }

    private static FoundEntries read() {
        return network.client()
                .reader()
                .entries(DAY, "anna", KEY, List.of(), Futures.PATIENCE)
                .join()
                .complete();
    }

    private static long nowNs() {
        return START_NS + System.nanoTime() - STOPWATCH_NS;
    }

    private static Entries bid(SigningKey key, long cents, long timeNs) {
        Sealer.Value value = Sealer.Value.bid(
                new Sealer.Bidder(key, 0),
                0,
                Line.FIRST,
                Revision.at(timeNs),
                Entries.NO_MARK,
                new Money(cents),
                new Money(1_000));
        return new Sealer(servers.cluster, DAY.id()).seal(List.of(value), new Random(cents));
    }
}
