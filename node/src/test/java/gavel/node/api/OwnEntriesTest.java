package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Bidding;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.CertifiedResult;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An account's entries on four real processes: which it is told of, and which of its changes stands. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OwnEntriesTest extends OnFourNodes {
    private static final SigningKey BORIS = SigningKey.generate(RANDOM);
    private static final Money FUNDS = new Money(2_000);

    @BeforeAll
    static void enrolBorisAndFundAnna() {
        enrol("boris", BORIS);
        exchange.order(new Instruction.Credit("opening", List.of(new Instruction.Transfer("anna", FUNDS))))
                .join();
    }

    @Test
    void theLatestChangeIsPaidThoughTheOneBeforeNeverArrivesAndAnEarlierOneComesLast() {
        Bidding bidding = list("changes", Duration.ofSeconds(10));
        Digest auction = bidding.sealer().auction();
        Entries original = seal(bidding, 1_900, Optional.empty());
        Change first = Change.first(original.slot(auction, 0, 0));
        Entries last = seal(bidding, 900, Optional.of(first.next().next()));
        place(bidding, original);
        place(bidding, seal(bidding, 1_500, Optional.of(first)));
        place(bidding, last);
        place(bidding, bidding.sealer().withdrawal(new Sealer.Bidder(ANNA, 0), 0, first));

        CertifiedResult result = client.reader().result(auction).join();
        assertThat(result.result().lots().getFirst().winner().orElseThrow().slot())
                .isEqualTo(last.slot(auction, 0, 0));
        client.reader().end(auction).join();
        List<Digest> known = slots(auction, original);
        assertThat(unknown(auction, ANNA, known)).hasSize(3).contains(last.slot(auction, 0, 0));
        assertThat(unknown(auction, BORIS, List.of())).isEmpty();
    }

    @Test
    void anAccountIsToldOfEachEntryAsSoonAsItHasAReceipt() {
        Bidding bidding = list("many", Duration.ofHours(1));
        Digest auction = bidding.sealer().auction();
        Sealer.Draft draft = new Sealer.Draft(new Sealer.Bidder(BORIS, 0), 0, Money.ZERO, Money.ZERO, Optional.empty());
        Entries many = bidding.sealer().bids(Collections.nCopies(Limits.OWN_ENTRIES + 100, draft), RANDOM);
        place(bidding, many);
        List<Digest> known = slots(auction, many);
        assertThat(unknown(auction, BORIS, List.of()).stream()
                        .map(Digest::toString)
                        .sorted()
                        .toList())
                .isEqualTo(known.stream().map(Digest::toString).sorted().toList());
        assertThat(unknown(auction, BORIS, known)).isEmpty();

        Entries another = bidding.sealer().bids(List.of(draft), RANDOM);
        place(bidding, another);
        assertThat(unknown(auction, BORIS, known)).isEqualTo(slots(auction, another));
        assertThat(unknown(auction, ANNA, List.of())).isEmpty();
        exchange.order(new Instruction.Cancel(auction, "storm")).join();
        assertThat(unknown(auction, BORIS, known)).isEqualTo(slots(auction, another));
        assertThatThrownBy(() -> unknown(auction, SigningKey.generate(RANDOM), List.of()))
                .hasMessageContaining("no account has this key");
    }

    @Test
    void aQuestionServesOnlyItsOwnValidatorAuctionTimeAndKey() throws Exception {
        Digest auction = list("questions", Duration.ofHours(1)).sealer().auction();
        EntryQuestion good = question(auction, 1, Times.nowNs());
        assertThat(unknown(auction, ANNA, List.of())).isEmpty();
        assertThat(ask(auction, good).statusCode()).isNotEqualTo(401);
        for (EntryQuestion bad : List.of(
                question(auction, 2, Times.nowNs()),
                question(Digest.ZERO, 1, Times.nowNs()),
                question(auction, 1, Times.nowNs() - 2 * Pass.LIFE.toNanos()),
                new EntryQuestion(BORIS.verifyingKey(), good.body(), good.signature()))) {
            assertThat(ask(auction, bad).statusCode()).isEqualTo(401);
        }
    }

    private static EntryQuestion question(Digest auction, int validator, long timeNs) {
        return EntryQuestion.sign(
                cluster, auction, ANNA, new EntryQuestion.Body(validator, timeNs, 1, new byte[0], new byte[0]));
    }

    private static HttpResponse<String> ask(Digest auction, EntryQuestion question) throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build()) {
            return http.send(
                    HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.ownEntries(auction)))
                            .POST(HttpRequest.BodyPublishers.ofByteArray(Wire.encode(question)))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private static Bidding list(String name, Duration bidding) {
        Listing listing = new Listing(name, Times.nowNs() + bidding.toNanos(), List.of(Listing.Lot.named("north")));
        exchange.list(listing, List.of(new Money(100))).join();
        return client.bidding(listing.id(cluster), listing.closeNs(), 0);
    }

    /** Each takes the account's whole funds as its deposit. */
    private static Entries seal(Bidding bidding, long cents, Optional<Change> change) {
        return bidding.sealer()
                .bids(
                        List.of(new Sealer.Draft(new Sealer.Bidder(ANNA, 0), 0, new Money(cents), FUNDS, change)),
                        RANDOM);
    }

    private static void place(Bidding bidding, Entries entries) {
        assertThat(Futures.all(bidding.send(entries)).join()).hasOnlyElementsOfType(Fate.Acknowledged.class);
    }

    private static List<Digest> unknown(Digest auction, SigningKey key, List<Digest> known) {
        return slots(auction, Futures.await(client.reader().unknownEntries(auction, "anna", key, known)));
    }

    private static List<Digest> slots(Digest auction, Entries entries) {
        return IntStream.range(0, entries.count())
                .mapToObj(i -> entries.slot(auction, 0, i))
                .toList();
    }
}
