package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ManualTransport.Request;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request waits for the handshake of a validator that is gone. */
class BerthTest extends OnScriptedCluster {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFirstBidGoesOnWhicheverConnectionOpens(int gone) {
        ManualTransport client = new ManualTransport(servers.cluster, 0, 1);
        client.keeps = _ -> true;
        client.isGone = validator -> validator == gone;
        client.connect(1);
        client.connect(2);

        var _ = client.send(entry(1));
        client.runMs(55);

        assertThat(client.requests).extracting(Request::validator).containsExactly(3 - gone);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void aLargeBookGoesOnlyToValidatorsThatHaveAnswered(int gone) {
        ManualTransport client = new ManualTransport(servers.cluster, 1, 1);
        client.keeps = _ -> true;
        client.isGone = validator -> validator == gone;
        Entries request = Entries.concat(Collections.nCopies(256, entry(1)));

        for (int i = 0; i < 16; i++) {
            var _ = client.sendTogether(request);
        }
        client.runMs(95);

        assertThat(client.requests).hasSize(16).extracting(Request::validator).doesNotContain(gone);
        assertThat(client.requests.stream().map(Request::validator).distinct()).hasSizeGreaterThan(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aNewClientsBurstSpreadsOverValidators(long seed) {
        ManualTransport client = new ManualTransport(servers.cluster, 0, seed);
        client.script = request ->
                servers.receipts(Digest.ZERO, request.validator(), request.entries(), ScriptedCluster.QUORUM);
        Entries request = Entries.concat(Collections.nCopies(250, entry(1)));

        List<CompletableFuture<Fate>> fates = Stream.generate(() -> client.sendTogether(request))
                .limit(36)
                .flatMap(List::stream)
                .toList();
        client.runMs(1_000);

        assertThat(fates).allMatch(fate -> fate.getNow(new Fate.Unknown()) instanceof Fate.Acknowledged);
        assertThat(client.requests.stream().map(Request::validator).distinct()).hasSizeGreaterThanOrEqualTo(6);
    }
}
