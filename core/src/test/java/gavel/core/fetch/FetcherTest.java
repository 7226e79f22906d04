package gavel.core.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Agenda;
import gavel.core.ManualHost;
import gavel.core.NetworkedHost;
import gavel.core.Reachable;
import gavel.core.TestCluster;
import gavel.core.VirtualHost;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.message.LogMessage.FetchHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FetcherTest {
    private static final TestCluster FIVE = TestCluster.of(5, 4, 1);

    private final ManualHost host = new ManualHost();
    private final Self self = FIVE.self(1, host);
    private final Fetcher<Long> fetcher = new Fetcher<>(self, Duration.ofMillis(100), self::others, FetchHistory::new);
    private final List<Integer> takenFrom = new ArrayList<>();

    @Test
    void takesTheFirstSoundReplyHoweverLateAndThenStops() {
        fetcher.want(7L);
        host.runMs(60_000);
        reply(7, 3, false);
        reply(7, 2, true);
        reply(7, 4, true);
        host.runMs(1);
        host.sent.clear();
        host.runMs(1_000);

        assertThat(takenFrom).containsExactly(2);
        assertThat(host.sent).isEmpty();
    }

    @Test
    void onceASearchHasEndedItsTimerKeepsNothingInMemory() {
        Agenda agenda = new Agenda();
        NetworkedHost timers = new NetworkedHost(agenda, new Random(1), VirtualHost.emptyDisk(), (_, _) -> {});
        Self owner = FIVE.self(1, timers);
        Fetcher<Long> stopped = new Fetcher<>(owner, Duration.ofSeconds(10), () -> owner.others(), FetchHistory::new);
        stopped.want(1L);
        stopped.drop(1L);
        agenda.runFor(Duration.ofSeconds(6));

        assertThat(timers.waiting).isNotEmpty();
        assertThat(Reachable.from(Fetcher.class, timers.waiting)).isEmpty();
    }

    @Test
    void keysThatRepeatInStepEachReachEveryPeer() {
        fetcher.want(1L);
        fetcher.want(2L);
        host.runMs(350);

        assertThat(asked(1)).containsExactlyInAnyOrder(2, 3, 4, 5);
        assertThat(asked(2)).containsExactlyInAnyOrder(2, 3, 4, 5);
    }

    @Test
    void passesOverTheSilentAndDoesNotFloodTheOnlyPeerLeft() {
        self.liveness().heard(4);
        fetcher.want(1L);
        host.runMs(550);

        assertThat(asked(1)).containsExactly(4, 4);
    }

    @Test
    void aForgeryMovesOnAtOnceAndTheNextKeyGoesToThePeerThatHelped() {
        fetcher.want(1L);
        reply(1, 2, false);
        host.runMs(1);
        reply(1, 3, true);
        host.runMs(1);
        fetcher.want(2L);

        assertThat(asked(1)).containsExactly(2, 3);
        assertThat(asked(2)).containsExactly(3);
    }

    @Test
    void aSlowLinkIsNotAskedForEverythingSeveralTimes() {
        for (long key = 1; key <= 2; key++) {
            fetcher.want(key);
            host.runMs(350);
            reply(key, 2, true);
            host.runMs(1);
        }

        assertThat(asked(1)).hasSize(4);
        assertThat(asked(2)).containsExactly(2);
    }

    @Test
    void nobodyElseIsAskedWhileTheAwaitedReplyQueuesForAWorker() {
        host.onlyUrgentWork = true;
        fetcher.want(1L);
        reply(1, 2, true);
        fetcher.want(2L);
        host.runMs(150);
        reply(2, 3, false);
        host.runMs(200);

        assertThat(asked(1)).containsExactly(2);
        assertThat(asked(2)).as("a reply that was not awaited holds nothing up").containsExactly(3, 4, 5, 2);
    }

    @Test
    void aPausedKeyIsNotAskedForButIsStillTaken() {
        fetcher.want(1L);
        fetcher.pause(1L);
        host.runMs(1_000);
        reply(1, 2, true);
        host.runMs(1);

        assertThat(asked(1)).containsExactly(2);
        assertThat(takenFrom).containsExactly(2);
    }

    @Test
    void whatIsOnlyOfferedIsAskedOfThoseWhoOfferAndThenForgotten() {
        fetcher.offer(1L, new Peer(5, 0));
        fetcher.offer(1L, new Peer(3, 0));
        host.runMs(1_000);

        assertThat(asked(1)).containsExactly(5, 3);
        assertThat(fetcher.seeks(1L)).isFalse();
    }

    @Test
    void aPeerCanKeepOnlySoManyOffersOpen() {
        Peer liar = new Peer(2, 0);
        for (long key = 0; key < 10_000; key++) {
            fetcher.offer(key, liar);
            fetcher.offer(key, liar);
        }

        assertThat(LongStream.range(0, 10_000).filter(fetcher::seeks).count()).isEqualTo(256);
    }

    private void reply(long key, int from, boolean sound) {
        fetcher.onReply(
                key,
                new Peer(from, 0),
                Host.Priority.NORMAL,
                () -> Optional.of(from).filter(_ -> sound),
                takenFrom::add);
    }

    private List<Integer> asked(long key) {
        return host.sent.stream()
                .filter(sent -> sent.message().equals(new FetchHistory(key)))
                .map(sent -> sent.to().getFirst().validator())
                .toList();
    }
}
