package gavel.client;

import static gavel.client.ScriptedCluster.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Errands;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.api.Reason;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One validator answers every request with "busy", and the others have no quorum for a moment. That validator keeps no bid out
 * afterwards, however the client ranks it. Every time here is simulated.
 */
class TurnedAwayTest extends OnScriptedCluster {
    private static final int STUCK = 1;
    private static final long FIRST_BID_MS = ManualTransport.CLOSE_MS - 10_000;
    private static final long QUORUM_RETURNS_MS = FIRST_BID_MS + 1_300;

    private ManualTransport client;

    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "2,false", "2,true", "5,false", "5,true"})
    void everyBidCountsOnceTheQuorumIsBack(int connections, boolean namesAllOthers) {
        LongStream.rangeClosed(1, 10).forEach(seed -> play(seed, connections, namesAllOthers));
    }

    private void play(long seed, int connections, boolean namesAllOthers) {
        client = new ManualTransport(servers.cluster, connections, seed);
        client.keeps = request -> {
            var _ = client.after(0, () -> serve(request, client.kept.removeFirst(), namesAllOthers));
            return true;
        };
        client.runMs(FIRST_BID_MS - client.nowMs());

        List<CompletableFuture<Fate>> bids = new ArrayList<>();
        while (client.nowMs() < ManualTransport.CLOSE_MS - 500) {
            bids.add(client.send(entry(bids.size())));
            client.runMs(500);
        }
        client.runMs(ManualTransport.CLOSE_MS - client.nowMs());

        assertThat(bids)
                .as("seed %d", seed)
                .allMatch(bid -> bid.getNow(new Fate.Unknown()) instanceof Fate.Acknowledged);
    }

    private void serve(ManualTransport.Request request, Errands.Listener listener, boolean namesAllOthers) {
        int count = request.entries().count();
        if (request.validator() == STUCK) {
            if (namesAllOthers) {
                listener.onOutlook(new Outlook(30, ~1));
                listener.onNotice();
            }
            listener.onAnswers(Answers.all(count, new Answers.Refused(Reason.BUSY, 100)));
        } else if (request.atMs() < QUORUM_RETURNS_MS) {
            listener.onAnswers(Answers.all(count, new Answers.Refused(Reason.NO_QUORUM, 0)));
        } else {
            listener.onNotice();
            listener.onAnswers(servers.receipts(Digest.ZERO, request.validator(), request.entries(), QUORUM));
        }
    }
}
