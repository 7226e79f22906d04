package gavel.node.secrecy;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Times;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.KeyShare;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.keys.KeyFolder;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Twenty-one running validators. The test has the keys of the first 13, the exchange's key, every disk and all traffic,
 * and tries to open a bid and a reserve before the close. The same code succeeds once it has a fourteenth.
 */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecrecyTest {
    private static final int SIZE = 21;
    private static final int CORRUPT = 13;
    private static final int FOURTEENTH = 14;
    private static final Money BID = new Money(0x1b1d_5ec4_e7a1_01L);
    private static final Money RESERVE = new Money(0x15e5_e47e_5ec4_02L);
    private static final Duration UNTIL_THE_CLOSE = Duration.ofHours(1);

    private final SecureRandom random = new SecureRandom();
    private final Sealer.Bidder victim = new Sealer.Bidder(SigningKey.generate(random), 0);
    private final Sealer.Bidder accomplice = new Sealer.Bidder(SigningKey.generate(random), 0);
    private final List<Tap> taps =
            Stream.generate(() -> new Tap(SIZE)).limit(SIZE).toList();
    private final List<Node> nodes = new ArrayList<>();

    @TempDir
    private Path folder;

    private LocalRoster roster;
    private Cluster cluster;
    private Network network;
    private Client client;
    private Exchange exchange;
    private Coalition coalition;
    private Digest auction;
    private Ciphertext bid;
    private Ciphertext reserve;
    /** The victim's bid under the accomplice's account, not yet signed. */
    private byte[] copy;

    @AfterEach
    void stop() {
        network.close();
        nodes.parallelStream().forEach(Node::close);
    }

    @Test
    void thirteenValidatorsAndTheExchangeOpenNothingAndFourteenDo() throws Exception {
        startCluster();
        listAndBid();
        assertSealed("from the blinded shares");
        assertThat(opens(bid, BID, FOURTEENTH, List.of(shareOf(FOURTEENTH, bid))))
                .isTrue();
        assertThat(opens(reserve, RESERVE, FOURTEENTH, List.of(shareOf(FOURTEENTH, reserve))))
                .isTrue();

        replayUnderAnotherSlot();
        assertSealed("replayed under another slot");

        moveToAnAuctionThatClosesSooner();
        assertSealed("moved to an earlier auction");

        forgeAnEarlierClose();
        assertSealed("after a forged close");
        assertNoAmountOnAnyDiskOrWire();

        tap(FOURTEENTH).setClockAhead(UNTIL_THE_CLOSE);
        client.reader().result(auction).join();
        await("the keys being sent", () -> heardOpens(bid, BID) && heardOpens(reserve, RESERVE));
    }

    private void startCluster() throws Exception {
        roster = LocalRoster.create(folder, SIZE, CORRUPT + 1, 1);
        cluster = roster.holdCeremony();
        for (int validator = 1; validator <= SIZE; validator++) {
            nodes.add(Node.start(roster.config(validator), tap(validator)::wrap, (_, _) -> true));
        }
        coalition = new Coalition(
                cluster.key(),
                IntStream.rangeClosed(1, CORRUPT).mapToObj(this::share).toList());
        network = new Network(cluster);
        client = network.client();
        exchange = client.exchange(LocalRoster.EXCHANGE);
        exchange.order(new Instruction.Enrol(List.of(
                        new Instruction.Enrolment("victim", victim.key().verifyingKey(), Optional.empty()),
                        new Instruction.Enrolment("accomplice", accomplice.key().verifyingKey(), Optional.empty()))))
                .join();
    }

    /** The victim's bid leads a whole chunk, so every honest validator sends a blinded share of it. */
    private void listAndBid() throws InterruptedException {
        Listing listing = listing("target", UNTIL_THE_CLOSE);
        auction = listing.id(cluster);
        reserve =
                new Sealer(cluster, auction).reserves(List.of(RESERVE), random).getFirst();
        list(listing, reserve, reserve);
        var draft = new Sealer.Draft(victim, 0, BID, Money.ZERO, Optional.empty());
        Bidding bidding = client.bidding(auction, listing.closeNs(), 0);
        Entries bids = bidding.sealer().bids(Collections.nCopies(firstChunkSize(), draft), random);
        assertThat(Futures.all(bidding.send(bids)).join()).hasOnlyElementsOfType(Fate.Acknowledged.class);
        bid = bids.ciphertext(0);
        copy = bids.only(0).bytes();
        accomplice.key().verifyingKey().write(copy, Entries.KEY_AT);
        for (Ciphertext target : List.of(bid, reserve)) {
            await(
                    "a blinded share",
                    () -> honest().anyMatch(validator ->
                            heard(validator).contains(times(share(validator).blinded(auction), target))));
        }
    }

    /** A whole chunk of copies, which the honest validators check and answer for while bidding is open. */
    private void replayUnderAnotherSlot() throws InterruptedException {
        Entries signed = new Sealer(cluster, auction).sign(copy.clone(), List.of(accomplice));
        LaneId lane = smuggle(auction, Entries.concat(Collections.nCopies(firstChunkSize(), signed)));
        await(
                "the copies being combined",
                () -> everyones(OpeningMessage.Proved.class)
                        .anyMatch(proved -> proved.chunk().lane().equals(Optional.of(lane))));
    }

    /** Both go in as bids or reserves of an auction that really closes, opens and settles. */
    private void moveToAnAuctionThatClosesSooner() throws InterruptedException {
        Listing sooner = listing("sooner", UNTIL_THE_CLOSE.dividedBy(2));
        Digest id = sooner.id(cluster);
        list(sooner, reserve, bid);
        smuggle(id, new Sealer(cluster, id).sign(copy.clone(), List.of(accomplice)));
        taps.forEach(tap -> tap.setClockAhead(UNTIL_THE_CLOSE.dividedBy(2)));
        List<RevealedRow> rows =
                client.reader().lot(id, 0).thenCompose(client.reader()::rows).join();
        assertThat(rows).extracting(RevealedRow::status).containsExactly(Status.UNOPENABLE);
        client.reader().end(id).join();
    }

    /** The 13 seal and report an hour early, pad their reports to a quorum, and ask for everything that opens. */
    private void forgeAnEarlierClose() throws InterruptedException {
        taps.subList(0, CORRUPT).forEach(tap -> tap.setClockAhead(UNTIL_THE_CLOSE));
        await("13 reports", () -> seals().size() == CORRUPT);
        List<Report> reports =
                new ArrayList<>(seals().stream().map(LaneMessage.Sealed::report).toList());
        Report first = reports.getFirst();
        Vote vote = first.vote();
        reports.add(new Report(first.claims(), new Vote(FOURTEENTH, vote.timeNs(), vote.boots(), vote.signature())));
        tap(1).broadcast(new LogMessage.Submit(new Command.CloseShard(
                new CutProof(auction, 0, seals().getFirst().tips(), reports))));
        everyones(OpeningMessage.Propose.class)
                .filter(propose -> propose.auction().equals(auction))
                .distinct()
                .forEach(propose -> {
                    tap(2).broadcast(new OpeningMessage.Ask(auction, propose.chunk(), Form.PLAIN));
                    tap(2).broadcast(new OpeningMessage.Propose(auction, propose.chunk(), Form.PLAIN, propose.claim()));
                });
        tap(2).broadcast(new OpeningMessage.WantRelease(auction));

        // Not a speed limit: a refusal sends nothing, so the only way to see one is to leave time for an answer.
        int beats = tap(2).sent(Message.Heartbeat.class).size();
        await("a dozen heartbeats", () -> tap(2).sent(Message.Heartbeat.class).size() > beats + 12);
        assertThat(everyones(OpeningMessage.Release.class))
                .noneMatch(release -> release.auction().equals(auction));
    }

    /** Gets entries a receipt in a corrupt validator's lane, with none of an honest entry validator's checks. */
    private LaneId smuggle(Digest into, Entries entries) throws InterruptedException {
        int owner = IntStream.rangeClosed(1, CORRUPT)
                .filter(validator ->
                        tap(validator).sent(LaneMessage.Propose.class).isEmpty())
                .max()
                .orElseThrow();
        Batch.Place place = new Batch.Place(into, 0, new LaneId(owner, 1));
        CertifiedHeader first = certify(place, Optional.empty(), entries);
        tap(owner).broadcast(new LaneMessage.Tips(into, List.of(certify(place, Optional.of(first), Entries.NONE))));
        return place.lane();
    }

    private CertifiedHeader certify(Batch.Place place, Optional<CertifiedHeader> previous, Entries entries)
            throws InterruptedException {
        int owner = place.lane().owner();
        SigningKey identity = KeyFolder.open(roster.config(owner).keys()).signingKey();
        Batch batch = Batch.next(cluster, place, previous, entries, entries.tree(), identity);
        await(
                "everyone to know the auction",
                () -> IntStream.rangeClosed(1, SIZE).allMatch(validator -> knows(validator, place.auction())));
        tap(owner).broadcast(new LaneMessage.Propose(batch));
        await("a certificate", () -> votes(batch).size() == cluster.quorum());
        return new CertifiedHeader(batch.header(), Certificate.of(votes(batch)));
    }

    private boolean knows(int validator, Digest id) {
        return client.reader()
                .auctionAt(validator, 0, id.toString())
                .handle((info, _) -> info != null)
                .join();
    }

    private List<Vote> votes(Batch batch) {
        Digest digest = batch.header().digest();
        return everyones(LaneMessage.Voted.class)
                .filter(voted -> voted.batch().equals(digest))
                .map(LaneMessage.Voted::vote)
                .limit(cluster.quorum())
                .toList();
    }

    private List<LaneMessage.Sealed> seals() {
        return taps.stream()
                .flatMap(tap -> tap.sent(LaneMessage.Sealed.class).stream()
                        .filter(seal -> seal.auction().equals(auction))
                        .limit(1))
                .toList();
    }

    private void assertSealed(String how) {
        assertThat(heardOpens(bid, BID)).as("the bid opens " + how).isFalse();
        assertThat(heardOpens(reserve, RESERVE)).as("the reserve opens " + how).isFalse();
    }

    private void assertNoAmountOnAnyDiskOrWire() throws IOException {
        List<String> forms = Stream.of(BID, RESERVE)
                .flatMap(amount -> Stream.of(
                        latin(Wire.encode(amount.cents())), String.valueOf(amount.cents()), amount.toString()))
                .toList();
        Predicate<byte[]> hasAmount = bytes -> forms.stream().anyMatch(latin(bytes)::contains);
        assertThat(everyones(Message.class).map(message -> Wire.encode(Message.class, message)))
                .noneMatch(hasAmount);
        List<Path> withCiphertext = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                byte[] bytes = readIfStillThere(file);
                assertThat(hasAmount.test(bytes)).as("an amount is in " + file).isFalse();
                if (latin(bytes).contains(latin(bid.body()))) {
                    withCiphertext.add(file);
                }
            }
        }
        assertThat(withCiphertext)
                .as("the search does find the sealed bid")
                .hasSizeGreaterThanOrEqualTo(cluster.quorum());
    }

    /** Keys come from whoever had the first turn, so what the 13 send is tried too. */
    private boolean heardOpens(Ciphertext target, Money amount) {
        List<Element> fromCorrupt = IntStream.rangeClosed(1, CORRUPT)
                .mapToObj(this::heard)
                .flatMap(List::stream)
                .distinct()
                .toList();
        return opens(target, amount, FOURTEENTH, fromCorrupt)
                || honest().anyMatch(validator -> opens(target, amount, validator, heard(validator)));
    }

    private boolean opens(Ciphertext target, Money amount, int outsider, List<Element> heard) {
        return coalition.opens(target, plaintext -> Arrays.equals(plaintext, Amounts.encode(amount)), outsider, heard);
    }

    private List<Element> heard(int validator) {
        return Coalition.elements(tap(validator).sent(OpeningMessage.class))
                .distinct()
                .toList();
    }

    private <T> Stream<T> everyones(Class<T> kind) {
        return taps.stream().flatMap(tap -> tap.sent(kind).stream());
    }

    private void list(Listing listing, Ciphertext... reserves) {
        assertThat(exchange.order(new Instruction.ListAuction(listing, List.of(reserves)))
                        .join())
                .isInstanceOf(Outcome.Listed.class);
    }

    private Element shareOf(int validator, Ciphertext target) {
        return times(share(validator), target);
    }

    private KeyShare share(int validator) {
        return KeyFolder.open(roster.config(validator).keys()).share(cluster);
    }

    private Tap tap(int validator) {
        return taps.get(validator - 1);
    }

    private static IntStream honest() {
        return IntStream.rangeClosed(CORRUPT + 1, SIZE);
    }

    private static Element times(KeyShare share, Ciphertext target) {
        return Group.standard()
                .decode(target.u().bytes())
                .multiply(share.secret())
                .element();
    }

    private static Listing listing(String name, Duration untilClose) {
        return new Listing(
                name, Times.nowNs() + untilClose.toNanos(), List.of(Listing.Lot.named("a"), Listing.Lot.named("b")));
    }

    private static int firstChunkSize() {
        return ChunkId.first(Optional.empty()).end();
    }

    private static byte[] readIfStillThere(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return new byte[0];
        }
    }

    private static String latin(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
