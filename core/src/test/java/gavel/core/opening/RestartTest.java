package gavel.core.opening;

import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.NetworkedHost;
import gavel.core.message.OpeningMessage.Shared;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Validators that lose messages, memory or disks still open. All times are virtual. */
class RestartTest {
    private final Openings all = new Openings(DAY, 1);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void survivesLossRepeatsAndRestartsWithAnyDisk(long seed) {
        Openings lossy = new Openings(DAY, seed);
        lossy.loss = 0.2;
        lossy.close();
        for (int fault = 0; fault < 8; fault++) {
            lossy.agenda.runFor(ofMillis(lossy.random.nextInt(300)));
            Openings.Member victim = lossy.member(1 + lossy.random.nextInt(7));
            victim.host.crash();
            victim.disk = lossy.random.nextBoolean() ? NetworkedHost.emptyDisk() : victim.disk;
            victim.start();
        }
        lossy.crash(1, 6);
        lossy.assertOpensWithin(ofSeconds(30));
    }

    @Test
    void aValidatorThatMissedEverythingFinishesFromOnePeersStore() {
        all.crash(7);
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        all.crash(2, 3, 4, 5, 6);
        all.member(1).retire();
        all.member(7).start();
        all.assertOpensWithin(ofSeconds(3), 7);
    }

    @Test
    void aValidatorThatMissedTheBiddingSharesNoChunkThatWasCombinedWithoutIt() {
        Openings run = new Openings(new Day(5, 7, 75, Duration.ZERO), 1);
        run.agenda.runFor(ofMillis(100));
        run.crash(2);
        run.runToClose();
        run.crash(6, 7);
        run.logCut();
        run.traffic.clear();
        run.member(2).start();
        run.assertOpensWithin(ofSeconds(2));
        assertThat(run.sent(Shared.class).stream().map(sent -> ((Shared) sent.message()).chunk()))
                .isNotEmpty()
                .doesNotContain(new ChunkId(Optional.of(Day.BUSY), 0), new ChunkId(Optional.of(Day.BUSY), 1));
    }

    @Test
    void thoseThatWaitForAQuorumMakeTheirSharesMeanwhileAndSendNone() {
        Openings run = new Openings(new Day(5, 7, 75, Duration.ZERO), 1);
        run.loss = 1;
        run.runToClose();
        run.crash(1, 2, 3, 4, 5, 6, 7);
        run.loss = 0;
        run.traffic.clear();
        IntStream.rangeClosed(1, 4).forEach(number -> run.member(number).start());
        run.agenda.runFor(ofSeconds(5));
        long ahead = run.member(1).opening.work().shared();
        assertThat(run.sent(Shared.class)).isEmpty();

        run.member(5).start();
        run.logCut();
        run.assertOpensWithin(ofSeconds(3));
        assertThat(ahead).isGreaterThan(run.member(1).opening.work().shared() * 3 / 4);
    }

    @Test
    void aRestartedValidatorDoesNotStoreItsCombinationsAgain() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        Openings.Member member = all.member(4);
        List<Combination> stored = new ArrayList<>();
        Tables.COMBINATIONS.scan(member.host, stored::add, all.auction.id());
        List<byte[]> written = List.copyOf(member.disk.values());
        all.crash(4);
        member.start();
        all.assertOpensWithin(ofSeconds(1));

        long rewritten = member.disk.values().stream()
                .filter(value -> !written.contains(value))
                .count();
        assertThat(rewritten).isLessThan(stored.size());
    }

    @Test
    void aRestartedValidatorFinishesFromItsOwnStore() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        all.crash(1, 2, 3, 4, 5, 6, 7);
        all.member(4).start();
        all.assertOpensWithin(ofSeconds(1));
    }
}
