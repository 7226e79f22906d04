package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.iec.Submission;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Progress;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Two instructions of one folder wait for a quorum together, and then go on in the unlucky order. */
class OverlapsInOneFolderTest extends Market {
    private static final String START = "2099-03-01T23:00Z";
    private static final String END = "2099-03-02T00:00Z";

    @Test
    void aBordersBookEndsItsFoldersEarlierBidThatStillWaited() throws IOException {
        enrol("border");
        ok(
                "exchange list %s --name border --close +1h",
                file("lots", "lot,reserve,deposit,border\nnorth,1,2000,A>B\nsouth,1,2000,A>B\n"));
        Arrival earlier = arrive();
        ok("bid set %s --border A>B", file("book", "lot,amount\nsouth,50\n"));

        var _ = sendUnlessStopped(
                earlier, new Request.Place(List.of(Wish.of("north", new Money(190_000), Optional.empty(), ""))));

        assertThat(standing("lot")).containsExactly("south");
    }

    @Test
    void aDocumentDoesNotOverrideTheLaterRevisionThatWasSentMeanwhile() throws IOException {
        enrol("papers");
        ok(
                "exchange list %s --terms %s --name papers --close +1h",
                file("capacity", Papers.capacity(START, END, "A01", "PT60M", "1 500")),
                file("terms", "border,reserve,deposit\n*,1,5000\n"));
        ok("account eic %s --exchange %s", Papers.TRADER, Papers.EXCHANGE);
        var second =
                new Submission(AccountFolder.open(folder.resolve(name)), "second", folder.resolve("second.ack.xml"));
        Arrival given = arrive();
        List<Wish> newest = second.read(document(2, "1 10 9").getBytes(StandardCharsets.UTF_8));

        // Its command begins after the other's, and is the first to find the quorum.
        assertThat(refused("bid set %s", file("first", document(1, "1 400 9")))).contains("revision 2");
        second.begin(withBids(Bids::listing), true);
        var _ = sendUnlessStopped(given, new Request.Book(newest));

        assertThat(standing("quantity")).containsExactly("10");
    }

    private Arrival arrive() {
        return AccountFolder.open(folder.resolve(name)).arrive();
    }

    private String document(int revision, String point) {
        return Papers.bids(
                revision, START, END, Papers.series("peak", name, Papers.period(START, END, "PT60M", point)));
    }

    private Optional<Outcome> sendUnlessStopped(Arrival given, Request request) {
        try {
            return Optional.of(
                    withCluster(client -> new Trader(client, AccountFolder.open(folder.resolve(name)), () -> given)
                            .bids(Futures.await(client.reader().auction(name)))
                            .send(request, Consent.NONE, Progress.NONE)));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private List<String> standing(String field) {
        return json("bid list")
                .valueStream()
                .filter(bid -> bid.path("state").asText().equals("acknowledged"))
                .map(bid -> bid.path(field).asText())
                .toList();
    }
}
