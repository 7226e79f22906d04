package gavel.client;

import static gavel.client.ManualTransport.CLOSE_MS;
import static gavel.client.ScriptedCluster.QUORUM;
import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ManualTransport.Request;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client with more entries than the cluster can take at once. Every time here is simulated. */
class WindowTest extends OnScriptedCluster {
    private static final int REQUEST_ENTRIES = 256;
    private static final int REQUESTS_IN_THE_WINDOW = SIZE * 2_048 / REQUEST_ENTRIES;
    private static final Sealer.Bidder BIDDER = new Sealer.Bidder(SigningKey.generate(new Random(2)), 0);

    private final Random random = new Random(1);
    private ManualTransport client;
    private Sealer sealer;

    @BeforeEach
    void connect() {
        client = new ManualTransport(servers.cluster, SIZE, 1);
        sealer = new Sealer(servers.cluster, Digest.ZERO);
    }

    @Test
    void whatDoesNotFitWaitsAndGoesOldestFirst() {
        List<Entries> file = file(REQUESTS_IN_THE_WINDOW + 3);
        client.keeps = _ -> true;
        file.forEach(client::sendTogether);
        client.runMs(10_000);
        assertThat(client.requests.stream().map(Request::entries).distinct())
                .containsExactlyElementsOf(file.subList(0, REQUESTS_IN_THE_WINDOW));

        client.kept.getFirst().onAnswers(acknowledge(client.requests.getFirst()));
        client.runMs(20);
        assertThat(client.requests.stream().map(Request::entries).distinct())
                .containsExactlyElementsOf(file.subList(0, REQUESTS_IN_THE_WINDOW + 1));
    }

    @Test
    void aFileThatFindsNoRoomHoldsUpNeitherWithdrawalsNorAnotherAccount() {
        Entries withdrawals = request(sealer.seal(
                List.of(Sealer.Value.withdrawal(BIDDER, 0, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK)), random));
        Entries others = request(bid(new Sealer.Bidder(SigningKey.generate(random), 0)));
        client.script = request -> List.of(withdrawals, others).contains(request.entries())
                ? acknowledge(request)
                : Answers.all(REQUEST_ENTRIES, new Answers.Refused(Reason.BUSY, 100));
        file(3 * REQUESTS_IN_THE_WINDOW).forEach(client::sendTogether);
        client.runMs(5_000);

        List<CompletableFuture<Fate>> fates = Stream.of(withdrawals, others)
                .flatMap(entries -> client.sendTogether(entries).stream())
                .toList();
        client.runMs(200);

        assertThat(fates).allMatch(fate -> fate.getNow(new Fate.Unknown()) instanceof Fate.Acknowledged);
    }

    @Test
    void anEntryThatIsLeftOverDoesNotKeepThePlacesOfThoseWithReceipts() {
        Entries sound = request(bid(BIDDER)).slice(1, REQUEST_ENTRIES);
        Entries unfunded = bid(BIDDER);
        Answers.Answer refusal = new Answers.Refused(Reason.INSUFFICIENT_FUNDS, 0);
        Answers receipts = servers.receipts(Digest.ZERO, 1, sound, QUORUM);
        client.keeps = request -> request.entries().equals(unfunded);
        client.script = _ -> new Answers(
                receipts.certificates(),
                Stream.concat(receipts.answers().stream(), Stream.of(refusal)).toList());

        List<CompletableFuture<Fate>> firsts = IntStream.range(0, 2 * REQUESTS_IN_THE_WINDOW)
                .mapToObj(_ -> client.sendTogether(Entries.concat(List.of(sound, unfunded)))
                        .getFirst())
                .toList();
        client.runMs(1_000);

        assertThat(firsts).allMatch(fate -> fate.getNow(new Fate.Unknown()) instanceof Fate.Acknowledged);
    }

    @Test
    void whatStillWaitsAtTheCloseGetsItsFate() {
        client.keeps = _ -> true;
        client.runMs(CLOSE_MS - 100 - client.nowMs());
        List<CompletableFuture<Fate>> fates = file(2 * REQUESTS_IN_THE_WINDOW).stream()
                .flatMap(entries -> client.sendTogether(entries).stream())
                .toList();
        client.runMs(3_200);

        assertThat(fates).allMatch(CompletableFuture::isDone);
    }

    private List<Entries> file(int requests) {
        return IntStream.range(0, requests).mapToObj(_ -> request(bid(BIDDER))).toList();
    }

    private static Entries request(Entries entry) {
        return Entries.concat(Collections.nCopies(REQUEST_ENTRIES, entry));
    }

    private Entries bid(Sealer.Bidder bidder) {
        return sealer.seal(
                List.of(Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(5), new Money(9), random)),
                random);
    }

    private Answers acknowledge(Request request) {
        return servers.receipts(Digest.ZERO, request.validator(), request.entries(), QUORUM);
    }
}
