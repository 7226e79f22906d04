package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Bidding;
import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.client.FoundEntries;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Release;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AccountProof;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.CertifiedResult;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
        Revision first = bidding.revision().join();
        Revision second = first.above(first.value());
        Revision never = second.above(second.value());
        Entries original = seal(bidding, 1_900, first);
        Entries last = seal(bidding, 900, never.above(never.value()));
        place(bidding, original);
        place(bidding, seal(bidding, 1_500, second));
        place(bidding, last);
        Sealer.Value withdrawal =
                Sealer.Value.withdrawal(new Sealer.Bidder(ANNA, 0), 0, Line.FIRST, second, Entries.NO_MARK);
        place(bidding, bidding.sealer().seal(List.of(withdrawal), RANDOM));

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
        Entries many = freeBids(bidding, BORIS, 1, Limits.OWN_ENTRIES + 100);
        place(bidding, many);
        List<Digest> known = slots(auction, many);
        assertThat(unknown(auction, BORIS, List.of()).stream()
                        .map(Digest::toString)
                        .sorted()
                        .toList())
                .isEqualTo(known.stream().map(Digest::toString).sorted().toList());
        assertThat(unknown(auction, BORIS, known)).isEmpty();

        Entries another = freeBids(bidding, BORIS, many.count() + 1, 1);
        place(bidding, another);
        assertThat(unknown(auction, BORIS, known)).isEqualTo(slots(auction, another));
        assertThat(unknown(auction, ANNA, List.of())).isEmpty();
        exchange.order(new Instruction.Cancel(auction, "storm")).join();
        assertThat(unknown(auction, BORIS, known)).isEqualTo(slots(auction, another));
        assertThatThrownBy(() -> unknown(auction, SigningKey.generate(RANDOM), List.of()))
                .hasMessageContaining("no account has this key");
    }

    @Test
    void afterAPlannedChangeBothKeysReadTheEntriesAndTheFundsWhileTheAuctionTakesTheOldOne() {
        SigningKey old = SigningKey.generate(RANDOM);
        SigningKey next = SigningKey.generate(RANDOM);
        enrol("carla", old);
        Bidding bidding = list("planned", Duration.ofHours(1));
        Digest auction = bidding.sealer().auction();
        Entries bid = freeBids(bidding, old, 1, 1);
        place(bidding, bid);
        exchange.order(new Instruction.ChangeKey("carla", next.verifyingKey())).join();
        for (SigningKey key : List.of(old, next)) {
            FoundEntries found = read(auction, key, List.of()).complete();
            assertThat(found.entries()).isEqualTo(bid);
            assertThat(found.taken()).contains(old.verifyingKey());
            assertThat(found.voided()).isEmpty();
            assertThat(account("carla", key).admission(auction).orElseThrow().key())
                    .isEqualTo(old.verifyingKey());
        }

        Digest later = list("later", Duration.ofHours(1)).sealer().auction();
        assertThatThrownBy(() -> unknown(later, old, List.of())).hasMessageContaining("has changed to another key");
        client.reader().auctions().join().stream()
                .filter(info -> !info.hasEnded())
                .forEach(info -> exchange.cancel(info.id(), "done").outcome().join());
        assertThatThrownBy(() -> account("carla", old)).hasMessageContaining("has changed to another key");
    }

    @Test
    void aRevokedKeyOrASuspendedAccountReadsNothingAndTheNextKeySeesWhatTheThiefDid() throws Exception {
        SigningKey stolen = SigningKey.generate(RANDOM);
        SigningKey next = SigningKey.generate(RANDOM);
        enrol("dora", stolen);
        Bidding bidding = list("theft", Duration.ofHours(1));
        Digest auction = bidding.sealer().auction();
        Entries thiefs = freeBids(bidding, stolen, 1, 1);
        place(bidding, thiefs);
        exchange.revoke("dora", next.verifyingKey()).outcome().join();
        Entries own = freeBids(bidding, next, 1, 1);
        place(bidding, own);

        FoundEntries found = read(auction, next, List.of()).complete();
        assertThat(slots(auction, found.entries()))
                .containsExactlyInAnyOrder(thiefs.slot(auction, 0, 0), own.slot(auction, 0, 0));
        assertThat(found.voided()).containsExactly(stolen.verifyingKey());
        assertThat(found.taken()).contains(next.verifyingKey());
        assertThat(account("dora", next).admission(auction).orElseThrow().key()).isEqualTo(next.verifyingKey());
        assertRefused(auction, "dora", stolen, "has revoked this key");

        exchange.suspend("dora").outcome().join();
        assertRefused(auction, "dora", next, "has suspended account dora");
        exchange.order(new Instruction.Suspend("dora", false)).join();
        assertThat(account("dora", next).admission(auction)).isEmpty();
        assertThat(read(auction, next, List.of()).complete().voided())
                .containsExactlyInAnyOrder(stolen.verifyingKey(), next.verifyingKey());
    }

    @Test
    void aThiefsFloodDoesNotLengthenTheNextKeysRead() {
        SigningKey stolen = SigningKey.generate(RANDOM);
        SigningKey next = SigningKey.generate(RANDOM);
        enrol("edda", stolen);
        Bidding bidding = list("flood", Duration.ofHours(1));
        Digest auction = bidding.sealer().auction();
        Entries first = freeBids(bidding, stolen, 1, Limits.VOID_ENTRIES);
        place(bidding, first);
        place(bidding, freeBids(bidding, stolen, first.count() + 1, 3 * Limits.VOID_ENTRIES));
        exchange.revoke("edda", next.verifyingKey()).outcome().join();
        Entries own = freeBids(bidding, next, 1, Limits.VOID_ENTRIES + 1);
        place(bidding, own);

        List<Digest> found = unknown(auction, next, List.of());
        assertThat(Set.copyOf(found).containsAll(slots(auction, own))).isTrue();
        // Validators may differ on which came first.
        assertThat(found.size() - own.count()).isBetween(Limits.VOID_ENTRIES, 3 * Limits.VOID_ENTRIES);
        exchange.cancel(auction, "done").outcome().join();
    }

    /** Its entries, its balance and a proof on a connection. */
    private static void assertRefused(Digest auction, String account, SigningKey key, String why) throws Exception {
        assertThatThrownBy(() -> account(account, key)).hasMessageContaining(why);
        LocalRoster.await(
                "all have logged it",
                () -> nodes.stream()
                                .map(node -> node.health().logHeight())
                                .distinct()
                                .count()
                        == 1);
        FoundEntries found = read(auction, key, List.of());
        assertThat(found.entries()).isEqualTo(Entries.NONE);
        assertThat(found.shortfall().orElseThrow()).hasMessageContaining(why).matches(ClusterException::isRefusal);
        try (HttpClient http = http()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.CONNECTION));
            byte[] challenge = http.send(
                            request.copy().header("accept", Urls.WIRE_TYPE).build(),
                            HttpResponse.BodyHandlers.ofByteArray())
                    .body();
            AccountProof proof =
                    AccountProof.sign(cluster, 1, Wire.decode(AccountProof.Challenge.class, challenge), account, key);
            assertThat(post(http, Urls.CONNECTION, proof).body()).contains(why);
        }
    }

    @Test
    void aValidatorThatHasNotLoggedTheEndDoesNotAnswerAsIfItHad() throws Exception {
        Digest auction = list("ending", Duration.ofHours(1)).sealer().auction();
        EntryQuestion afterEnd = EntryQuestion.sign(
                cluster, auction, ANNA, new EntryQuestion.Body(1, true, true, 1, new byte[0], new byte[0]));
        assertThat(ask(auction, afterEnd).body()).contains("503", "has not ended here");
        exchange.cancel(auction, "storm").outcome().join();
        assertThat(ask(auction, afterEnd).body()).doesNotContain("has not ended here");
        assertThat(unknown(auction, ANNA, List.of())).isEmpty();
    }

    @Test
    void aQuestionServesOnlyItsOwnValidatorAuctionAndKey() throws Exception {
        Digest auction = list("questions", Duration.ofHours(1)).sealer().auction();
        EntryQuestion good = question(auction, 1);
        assertThat(unknown(auction, ANNA, List.of())).isEmpty();
        assertThat(ask(auction, good).statusCode()).isNotEqualTo(401);
        for (EntryQuestion bad : List.of(
                question(auction, 2),
                question(Digest.ZERO, 1),
                new EntryQuestion(good.key(), good.body(), question(auction, 2).signature()),
                new EntryQuestion(BORIS.verifyingKey(), good.body(), good.signature()))) {
            assertThat(ask(auction, bad).statusCode()).isEqualTo(401);
        }
    }

    @Test
    void aProgramOfAnotherReleaseIsToldWhatToDo() throws Exception {
        Digest auction = list("new-rules", Duration.ofHours(1)).sealer().auction();
        int ours = Edition.NEWEST.number();
        Map<String, String> remedies = Map.of(
                "",
                "upgrade this program",
                "?edition=" + (ours - 1),
                "upgrade this program",
                "?edition=" + (ours + 1),
                "until they upgrade");
        try (HttpClient http = http()) {
            for (var remedy : remedies.entrySet()) {
                HttpRequest lookUp = HttpRequest.newBuilder(
                                PlainHttp.address(cluster, 1, Urls.auction(auction) + remedy.getKey()))
                        .header("Accept", Urls.WIRE_TYPE)
                        .build();
                assertThat(List.of(
                                http.send(lookUp, HttpResponse.BodyHandlers.ofString()),
                                post(http, Urls.ownEntries(auction) + remedy.getKey(), question(auction, 1))))
                        .allSatisfy(refusal -> {
                            assertThat(refusal.statusCode()).isEqualTo(426);
                            assertThat(refusal.body()).contains("Gavel " + Release.VERSION, remedy.getValue());
                        });
            }
            HttpRequest plain = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, Urls.auction(auction)))
                    .build();
            assertThat(http.send(plain, HttpResponse.BodyHandlers.ofString()).body())
                    .contains("\"edition\":\"v" + ours + "\"");
        }
    }

    private static EntryQuestion question(Digest auction, int validator) {
        return EntryQuestion.sign(
                cluster, auction, ANNA, new EntryQuestion.Body(validator, false, true, 1, new byte[0], new byte[0]));
    }

    private static HttpResponse<String> ask(Digest auction, EntryQuestion question) throws Exception {
        try (HttpClient http = http()) {
            return post(http, Urls.withEdition(Urls.ownEntries(auction)), question);
        }
    }

    private static HttpClient http() throws Exception {
        return HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build();
    }

    private static HttpResponse<String> post(HttpClient http, String url, Object body) throws Exception {
        return http.send(
                HttpRequest.newBuilder(PlainHttp.address(cluster, 1, url))
                        .POST(HttpRequest.BodyPublishers.ofByteArray(Wire.encode(body)))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static AccountInfo account(String name, SigningKey key) {
        return Futures.await(client.reader().account(name, key));
    }

    private static Bidding list(String name, Duration bidding) {
        Listing listing = new Listing(name, Times.nowNs() + bidding.toNanos(), List.of(Listing.Lot.named("north")));
        exchange.list(listing, List.of(new Money(100))).join();
        return client.bidding(listing.id(cluster), listing.closeNs(), 0);
    }

    /** Each takes the account's whole funds as its deposit. */
    private static Entries seal(Bidding bidding, long cents, Revision revision) {
        Sealer.Value bid = Sealer.Value.bid(
                new Sealer.Bidder(ANNA, 0), 0, Line.FIRST, revision, Entries.NO_MARK, new Money(cents), FUNDS);
        return bidding.sealer().seal(List.of(bid), RANDOM);
    }

    /** Bids that need no funds, on a run of lines. */
    private static Entries freeBids(Bidding bidding, SigningKey key, int firstLine, int count) {
        Revision now = bidding.revision().join();
        Sealer.Bidder bidder = new Sealer.Bidder(key, 0);
        return bidding.sealer()
                .seal(
                        IntStream.range(firstLine, firstLine + count)
                                .mapToObj(line -> Sealer.Value.bid(
                                        bidder, 0, Line.numbered(line), now, Entries.NO_MARK, Money.ZERO, Money.ZERO))
                                .toList(),
                        RANDOM);
    }

    private static void place(Bidding bidding, Entries entries) {
        assertThat(Futures.all(bidding.send(entries)).join()).hasOnlyElementsOfType(Fate.Acknowledged.class);
    }

    private static List<Digest> unknown(Digest auction, SigningKey key, List<Digest> known) {
        return slots(auction, read(auction, key, known).complete().entries());
    }

    /** All accounts are in one shard, so any name will do. */
    private static FoundEntries read(Digest auction, SigningKey key, List<Digest> known) {
        AuctionInfo info = client.reader().auction(auction.toString()).join();
        return client.reader()
                .entries(info, "anna", key, known, Futures.PATIENCE)
                .join();
    }

    private static List<Digest> slots(Digest auction, Entries entries) {
        return IntStream.range(0, entries.count())
                .mapToObj(i -> entries.slot(auction, 0, i))
                .toList();
    }
}
