package gavel.client;

import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ManualTransport.Request;
import gavel.client.policy.Errands;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The standby, and what a client makes of the outlook in a notice. */
class StandbyTest extends OnScriptedCluster {
    @Test
    void aSecondValidatorStandsByForTheFirst() {
        ManualTransport client = keeping();

        var _ = client.send(entry(1));
        client.runMs(15);

        assertThat(client.standbys).singleElement().satisfies(standby -> {
            assertThat(standby.owner()).isEqualTo(client.requests.getFirst().validator());
            assertThat(standby.validator()).isNotEqualTo(standby.owner());
        });
    }

    @Test
    void aBurstGetsItsStandbysAndPingsOnceANoticeHasShownAQuickLine() {
        ManualTransport client = keeping();
        Entries burst = Entries.concat(Collections.nCopies(256, entry(1)));
        var _ = client.sendTogether(burst);
        var _ = client.sendTogether(burst);
        client.runMs(20);
        assertThat(client.standbys).isEmpty();
        client.pings = 0;

        notice(client, new Outlook(50, 0));
        client.runMs(1_000);

        assertThat(client.standbys).hasSize(2);
        assertThat(client.pings).isBetween(4, 10);
    }

    @Test
    void aLostDatagramLeavesItsConnectionFitForTheNextBidAndItsStandby() {
        ManualTransport client = new ManualTransport(servers.cluster, 2, 1);
        client.keeps = _ -> true;
        var _ = client.send(entry(1));
        client.runMs(15);
        client.kept.getFirst().onLost();
        client.runMs(15);

        var _ = client.send(entry(2));
        client.runMs(15);

        assertThat(client.requests).hasSize(3);
        assertThat(client.standbys).hasSize(2);
        assertThat(client.dials).isEqualTo(2);
    }

    @Test
    void aBurstOnASlowLineGetsNeither() {
        ManualTransport client = keeping();
        var _ = client.sendTogether(Entries.concat(Collections.nCopies(256, entry(1))));
        client.runMs(400);
        client.pings = 0;

        notice(client, new Outlook(50, 0));
        client.runMs(500);

        assertThat(client.standbys).isEmpty();
        assertThat(client.pings).isZero();
    }

    @Test
    void noReasonIsGivenUntilTheStandbyHasDeclined() {
        ManualTransport client = refusing();
        CompletableFuture<Fate> fate = client.send(entry(1));
        client.runMs(1_000);
        assertThat(fate).isNotDone();
        assertThat(client.pings).as("to fetch its answer").isGreaterThan(SIZE);

        client.standbys.getFirst().listener().onFailure(false);

        assertThat(fate).isCompletedWithValue(new Fate.Unknown(Reason.INSUFFICIENT_FUNDS));
    }

    @Test
    void aStandbyThatNeverAnswersMayHaveTakenTheBid() {
        ManualTransport client = refusing();

        CompletableFuture<Fate> fate = client.send(entry(1));
        client.runMs(8_000);

        assertThat(fate).isCompletedWithValue(new Fate.Unknown());
    }

    @Test
    void theNextBidKeepsAwayFromTheValidatorsThatANoticeHasNamed() {
        ManualTransport client = keeping();
        var _ = client.send(entry(1));
        client.runMs(20);
        int first = client.requests.getFirst().validator();
        int unnamed = first % SIZE + 1;
        notice(client, new Outlook(50, ~(1 << (unnamed - 1))));

        var _ = client.send(entry(2));
        client.runMs(15);

        assertThat(client.requests).extracting(Request::validator).containsExactly(first, first);
        assertThat(client.standbys.getLast().validator()).isEqualTo(unnamed);
    }

    @Test
    void aLongWaitThatWasToldOfCostsNoCopyAndNoFurtherStandby() {
        ManualTransport client = keeping();
        var _ = client.send(entry(1));
        client.runMs(20);
        notice(client, new Outlook(400, 0));

        client.runMs(600);
        assertThat(client.requests).hasSize(1);
        var _ = client.send(entry(2));
        assertThat(client.standbys).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"20000, 2", "6000, 1"})
    void aBusyClusterGetsNoStandbysInTheLastSeconds(long leftMs, int standbys) {
        ManualTransport client = keeping();
        client.runMs(ManualTransport.CLOSE_MS - leftMs - client.nowMs());
        var _ = client.send(entry(1));
        client.runMs(20);
        notice(client, new Outlook(100, 0));

        var _ = client.send(entry(2));

        assertThat(client.standbys).hasSize(standbys);
    }

    @Test
    void noWordKeepsTheCopiesFromTheClose() {
        ManualTransport client = toldOfAnEndlessWait();

        client.runMs(300);
        assertThat(client.requests).hasSize(Math.min(SIZE, 5));

        client.kept.stream().skip(1).toList().forEach(Errands.Listener::onNotice);
        client.runMs(120);
        assertThat(client.requests).hasSize(Math.min(SIZE, 5));
    }

    @Test
    void fourCopiesAreAllEvenIfNoneIsAnswered() {
        ManualTransport client = toldOfAnEndlessWait();

        client.runMs(420);

        assertThat(client.requests).hasSize(Math.min(SIZE, 5));
    }

    private ManualTransport toldOfAnEndlessWait() {
        ManualTransport client = keeping();
        client.runMs(ManualTransport.CLOSE_MS - 700 - client.nowMs());
        var _ = client.send(entry(1));
        client.runMs(20);
        notice(client, new Outlook(Integer.MAX_VALUE, 0));
        return client;
    }

    private ManualTransport keeping() {
        ManualTransport client = new ManualTransport(servers.cluster, SIZE, 1);
        client.keeps = _ -> true;
        return client;
    }

    private ManualTransport refusing() {
        ManualTransport client = new ManualTransport(servers.cluster, SIZE, 1);
        client.declinesStandbys = false;
        client.script = _ -> Answers.all(1, new Answers.Refused(Reason.INSUFFICIENT_FUNDS, 0));
        return client;
    }

    @ParameterizedTest
    @CsvSource({"40, 60", "110, 110", "300, 125", "2000, 400"})
    void theLongerReceiptsTakeTheLongerANoticeMay(int toldMs, int lateMs) {
        ManualTransport client = keeping();
        client.expectTheClose();
        var _ = client.send(entry(1));
        client.runMs(20);
        notice(client, new Outlook(toldMs, 0));
        var _ = client.send(entry(2));
        client.pings = 0;

        client.runMs(lateMs - 15);
        assertThat(client.requests.size() + client.pings).isEqualTo(2);
        client.runMs(30);
        assertThat(client.requests.size() + client.pings).isGreaterThan(2);
    }

    @Test
    void whileASlowClusterHoldsItsLastBidAClientDialsNobody() {
        ManualTransport client = new ManualTransport(servers.cluster, 5, 1);
        client.keeps = _ -> true;
        client.expectTheClose();
        client.runMs(ManualTransport.CLOSE_MS - 700 - client.nowMs());
        var _ = client.send(entry(1));
        client.runMs(20);
        notice(client, new Outlook(1_500, 0));
        client.swamped = true;
        client.dials = 0;

        client.connect(SIZE);
        client.runMs(3_400);
        assertThat(client.dials).isZero();
        client.runMs(1_000);
        assertThat(client.dials).isPositive();
    }

    @Test
    @ExpectedToFail(value = "it takes them for a slow cluster, and dials nobody", withExceptions = AssertionError.class)
    void aBidOfTheLastTwoSecondsGetsPastFiveLiarsThatTellOfALongWait() {
        ManualTransport client = new ManualTransport(servers.cluster, 5, 1);
        client.keeps = _ -> true;
        client.expectTheClose();
        client.runMs(ManualTransport.CLOSE_MS - 1_990 - client.nowMs());
        var _ = client.send(entry(1));
        for (int told = 0; client.nowMs() < ManualTransport.CLOSE_MS - 60; client.runMs(20)) {
            for (; told < client.kept.size(); told++) {
                client.kept.get(told).onOutlook(new Outlook(500, 0));
                client.kept.get(told).onNotice();
            }
        }

        assertThat(client.requests).anyMatch(request -> request.validator() > 5);
    }

    @Test
    void validatorsThatHaveJustRefusedACopyForSlownessGetNoneOfTheNextBid() {
        ManualTransport client = new ManualTransport(servers.cluster, 5, 1);
        client.keeps = request -> request.withinNs() > 200_000_000;
        client.script = _ -> Answers.all(1, new Answers.Refused(Reason.BUSY, 0));
        client.runMs(ManualTransport.CLOSE_MS - 700 - client.nowMs());
        for (int bid = 1; bid <= 2; bid++) {
            var _ = client.send(entry(bid));
            client.runMs(20);
            notice(client, new Outlook(1_500, 0));
            client.runMs(300);
        }

        // The first bid's holder has refused nothing, but has told of its wait.
        assertThat(client.requests).hasSize(1 + 4 + 1);
    }

    private static void notice(ManualTransport client, Outlook outlook) {
        Errands.Listener listener = client.kept.getLast();
        listener.onOutlook(outlook);
        listener.onNotice();
    }
}
