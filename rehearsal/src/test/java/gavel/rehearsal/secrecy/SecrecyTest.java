package gavel.rehearsal.secrecy;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Weights;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Votes;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Envelope;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.LotShares;
import gavel.protocol.opening.Run;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.rehearsal.cluster.Folders;
import gavel.rehearsal.cluster.Patience;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Eight honest validator processes, against a test that runs the other 13 and has their keys, the exchange's key, every
 * disk and all traffic between validators. It tries to open a bid and a reserve before the close. The same code succeeds
 * as soon as it has anything of a fourteenth share.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecrecyTest {
    private static final int SIZE = 21;
    private static final int CORRUPT = 13;
    private static final int FOURTEENTH = 14;
    private static final Money BID = new Money(0x1b1d_5ec4_e7a1_01L);
    private static final Money RESERVE = new Money(0x15e5_e47e_5ec4_02L);
    private static final String REFERENCE = "north-peak-hedge";
    private static final Duration UNTIL_THE_CLOSE = Duration.ofHours(1);
    private static final ChunkId RESERVES = ChunkId.first(Optional.empty());

    @TempDir
    private Path dir;

    private TappedCluster net;
    private Cluster cluster;
    private Traffic traffic;
    private Sealer.Bidder accomplice;
    private Digest auction;
    private Ciphertext bid;
    private Ciphertext reserve;
    private List<Envelope> targets;
    /** The victim's bid under the accomplice's account, not yet signed. */
    private byte[] copy;

    @AfterEach
    void stop() {
        net.close();
    }

    @Test
    void thirteenValidatorsAndTheExchangeOpenNothingAndFourteenDo() throws Exception {
        startCluster();
        listAndBid();
        assertSealed("from the blinded shares, their folds and the sealed blinds");
        assertEachKindOfFourteenthShareWouldOpen();

        replayUnderAnotherSlot();
        assertSealed("replayed under another slot");

        moveToAnAuctionThatClosesSooner();
        assertSealed("moved to an earlier auction, whose blinds are open");

        forgeAnEarlierClose();
        assertSealed("after a forged close");

        forgeItWithAFourteenthSignature();
        assertSealed("after an unlock before the close");
        assertNoAmountInAnyFileOrMetric();

        net.setClockAhead(FOURTEENTH, UNTIL_THE_CLOSE);
        net.client.reader().result(auction).join();
        assertThat(coalition().open(targets)).containsExactly(BID, RESERVE);
        Patience.await("shares from the API", () -> apiShares(FOURTEENTH).isPresent());
        net.client.reader().resultFrom(SIZE, auction).join();
        assertThat(apiShares(SIZE))
                .as("shares from one whose clock is before the close")
                .isEmpty();
    }

    private void startCluster() throws Exception {
        net = new TappedCluster(dir, SIZE, CORRUPT + 1);
        cluster = net.cluster;
        traffic = net.traffic;
        for (int validator = SIZE; validator >= 1; validator--) {
            if (validator > CORRUPT) {
                net.spawn(validator, Duration.ZERO, Tap.Fuse.NONE);
            } else {
                net.embed(validator);
            }
        }
        net.awaitRecovery();
    }

    /** The victim's bid leads a whole chunk and the reserve is one, so blinded shares of both are sent. */
    private void listAndBid() throws Exception {
        accomplice = net.enrol("accomplice");
        Sealer.Bidder victim = net.enrol("victim");
        Listing listing = TappedCluster.listing("target", UNTIL_THE_CLOSE, 1);
        auction = listing.id(cluster);
        reserve = new Sealer(cluster, auction)
                .reserves(List.of(RESERVE), new SecureRandom())
                .getFirst();
        net.list(listing, List.of(reserve));
        KeySecrets secrets = new KeySecrets(victim.key(), auction);
        Entries bids = net.bid(
                listing,
                IntStream.range(0, RESERVES.end())
                        .mapToObj(twin -> Sealer.Value.bid(
                                victim,
                                0,
                                secrets.namedLine(
                                        listing.name(),
                                        listing.lots().getFirst().name(),
                                        REFERENCE + twin),
                                Revision.at(0),
                                secrets.mark(0, REFERENCE),
                                BID,
                                Money.ZERO))
                        .toList());
        bid = bids.ciphertext(0);
        targets = List.of(new Envelope.Bid(auction, 0, bids, 0), new Envelope.Reserve(auction, 0, reserve));
        copy = bids.only(0).bytes();
        accomplice.key().verifyingKey().write(copy, Entries.KEY_AT);
        Patience.await("both chunks to be combined", () -> proved().count() >= 2);
    }

    /** The positive controls: a failure to open means something only if each way of opening works. */
    private void assertEachKindOfFourteenthShareWouldOpen() {
        Coalition coalition = coalition();
        KeyShare share = net.share(FOURTEENTH);

        List<Ciphertext> firstCopies = coalition.blinds().stream()
                .map(List::getFirst)
                .map(Blind::sealed)
                .toList();
        List<Ciphertext> lastCopies = coalition.blinds().stream()
                .map(List::getLast)
                .map(Blind::sealed)
                .toList();
        for (List<Ciphertext> shared : List.of(List.of(bid, reserve), firstCopies, lastCopies)) {
            Points u =
                    Group.standard().decode(shared.stream().map(Ciphertext::u).toList());
            assertThat(coalition
                            .told(FOURTEENTH, u.multiply(share.secret()).elements())
                            .open(targets))
                    .containsExactly(BID, RESERVE);
        }
        Element folded = share.prove(reserveFolds().getFirst()).share();
        assertThat(coalition.told(FOURTEENTH, List.of(folded)).open(targets)).containsExactly(RESERVE);
    }

    /** A whole chunk of copies, which the honest validators check and answer for while bidding is open. */
    private void replayUnderAnotherSlot() throws Exception {
        Entries signed = new Sealer(cluster, auction).sign(copy.clone(), List.of(accomplice));
        LaneId lane = smuggle(auction, Entries.concat(Collections.nCopies(RESERVES.end(), signed)));
        Patience.await("the copies to be combined", () -> proved().anyMatch(ChunkId.first(Optional.of(lane))::equals));
    }

    /** Both go in as bids or reserves of an auction that really closes, opens and settles. */
    private void moveToAnAuctionThatClosesSooner() throws Exception {
        Listing sooner = TappedCluster.listing("sooner", UNTIL_THE_CLOSE.dividedBy(2), 2);
        Digest id = sooner.id(cluster);
        net.list(
                sooner,
                List.of(reserve, new Ciphertext(bid.u(), bid.proof(), Arrays.copyOf(bid.body(), Amounts.SIZE))));
        smuggle(id, new Sealer(cluster, id).sign(copy.clone(), List.of(accomplice)));
        for (int validator = 1; validator <= SIZE; validator++) {
            net.setClockAhead(validator, UNTIL_THE_CLOSE.dividedBy(2));
        }
        var reader = net.client.reader();
        assertThat(reader.lot(id, 0).thenCompose(reader::rows).join())
                .extracting(RevealedRow::status)
                .containsExactly(Status.UNOPENABLE);
        net.awaitStage(id, Stage.SETTLED);
    }

    /** The 13 seal and report early, and put a signature of their own in place of the fourteenth. */
    private void forgeAnEarlierClose() throws Exception {
        for (int validator = 1; validator <= CORRUPT; validator++) {
            net.setClockAhead(validator, UNTIL_THE_CLOSE);
        }
        Patience.await("13 reports", () -> senders(CloseMessage.Sealed.class, CloseMessage::auction) == CORRUPT);
        Forgery forgery = forgery(net.identity(1));
        net.broadcast(1, forgery.committed());
        for (int validator = 1; validator <= CORRUPT; validator++) {
            for (Message message : forgery.campaign(validator)) {
                net.broadcast(validator, message);
            }
        }
        askForEverythingThatOpens();
        assertThat(honest().mapToObj(validator -> net.stage(validator, auction)))
                .containsOnly(Optional.of(Stage.OPEN));
    }

    /**
     * More than the attacker has, and the worst that a log can do: with one honest identity the same forgery passes, and
     * the 13 release. Only the honest validators' own clocks still stand in the way.
     */
    private void forgeItWithAFourteenthSignature() throws Exception {
        net.broadcast(1, forgery(net.identity(FOURTEENTH)).committed());
        net.awaitStage(auction, Stage.UNLOCKED);
        Patience.await("13 releases", () -> senders(OpeningMessage.Release.class, OpeningMessage::auction) >= CORRUPT);
        askForEverythingThatOpens();
    }

    private Forgery forgery(SigningKey fourteenth) {
        List<SigningKey> signers = Stream.concat(
                        IntStream.rangeClosed(1, CORRUPT).mapToObj(net::identity), Stream.of(fourteenth))
                .toList();
        LogMessage.Voted latest = honest().boxed()
                .flatMap(validator -> traffic.from(validator, LogMessage.Voted.class).stream())
                .max(Comparator.comparingLong(
                                (LogMessage.Voted voted) -> voted.header().height())
                        .thenComparingLong(LogMessage.Voted::view))
                .orElseThrow();
        CloseMessage.Sealed seal = traffic.from(1, CloseMessage.Sealed.class).stream()
                .filter(sent -> sent.auction().equals(auction))
                .toList()
                .getLast();
        return new Forgery(cluster, signers, auction, seal.report().claims(), latest);
    }

    private void askForEverythingThatOpens() throws Exception {
        for (OpeningMessage.Propose propose : proposals().toList()) {
            net.broadcast(2, new OpeningMessage.Ask(auction, propose.chunk(), propose.skipped(), Form.PLAIN));
            net.broadcast(
                    2,
                    new OpeningMessage.Propose(
                            auction, propose.chunk(), propose.skipped(), Form.PLAIN, propose.claim()));
            net.broadcast(2, new OpeningMessage.Want(auction, propose.chunk()));
        }
        net.broadcast(2, new OpeningMessage.WantRelease(auction));
        net.leaveTimeToAnswer(net.validators());
        assertThat(honest().mapToObj(this::apiShares)).containsOnly(Optional.empty());
    }

    /** Gets entries a receipt in a corrupt validator's lane, with none of an honest entry validator's checks. */
    private LaneId smuggle(Digest into, Entries entries) throws Exception {
        int owner = IntStream.rangeClosed(1, CORRUPT)
                .filter(validator -> traffic.from(validator, LaneMessage.Tick.class).stream()
                        .allMatch(tick -> tick.batch().isEmpty()))
                .max()
                .orElseThrow();
        LaneId lane = new LaneId(owner, 1);
        BatchCertificate first = certify(
                new BatchHeader(
                        into,
                        0,
                        lane,
                        1,
                        0,
                        entries.count(),
                        entries.tree().root(),
                        Digest.ZERO,
                        BatchHeader.NO_AIM,
                        List.of()),
                entries);
        certify(
                new BatchHeader(
                        into,
                        0,
                        lane,
                        2,
                        entries.count(),
                        0,
                        Entries.NONE.tree().root(),
                        first.batch().digest(),
                        BatchHeader.NO_AIM,
                        List.of(new Stamp(1, first.stampNs()))),
                Entries.NONE);
        return lane;
    }

    private BatchCertificate certify(BatchHeader header, Entries entries) throws Exception {
        int owner = header.lane().owner();
        Batch batch = Batch.sign(header, entries, net.identity(owner));
        net.broadcast(
                owner, new LaneMessage.Tick(header.auction(), 0, Optional.of(batch), List.of(), Optional.empty()));
        Patience.await("a certificate", () -> votes(batch.id()).size() == cluster.quorum());
        return BatchCertificate.of(cluster, batch.id(), votes(batch.id()));
    }

    private List<Votes> votes(BatchId batch) {
        Map<Integer, Votes> byValidator = new TreeMap<>();
        traffic.all(LaneMessage.Tick.class)
                .flatMap(tick -> tick.votes().stream())
                .filter(votes -> votes.batches().ids().contains(batch))
                .forEach(votes -> byValidator.putIfAbsent(votes.validator(), votes));
        return byValidator.values().stream().limit(cluster.quorum()).toList();
    }

    private void assertSealed(String how) {
        assertThat(coalition().open(targets)).as("opened " + how).isEmpty();
    }

    /** The folder has every validator's data and traffic, and the honest ones' logs. */
    private void assertNoAmountInAnyFileOrMetric() throws Exception {
        List<String> forms = Stream.concat(
                        Stream.of(REFERENCE),
                        Stream.of(BID, RESERVE)
                                .flatMap(amount -> Stream.of(
                                        latin(Wire.encode(amount.cents())),
                                        latin(Wire.encode(Long.reverseBytes(amount.cents()))),
                                        Long.toHexString(amount.cents()),
                                        String.valueOf(amount.cents()),
                                        String.valueOf((double) amount.cents()),
                                        amount.toString())))
                .toList();
        int withCiphertext = 0;
        for (Path file : Folders.walk(dir).stream().filter(Files::isRegularFile).toList()) {
            String content = readIfStillThere(file);
            assertThat(forms).as("amounts in " + file).noneMatch(content::contains);
            withCiphertext += content.contains(latin(bid.body())) ? 1 : 0;
        }
        assertThat(withCiphertext)
                .as("files in which the search finds the sealed bid")
                .isGreaterThan(CORRUPT);
        assertThat(net.log(SIZE)).isNotEmptyFile();
        for (int validator = 1; validator <= SIZE; validator++) {
            assertThat(latin(net.metrics(validator))).contains("gavel_").doesNotContain(forms);
        }
    }

    private Coalition coalition() {
        return new Coalition(
                cluster.key(),
                IntStream.rangeClosed(1, CORRUPT).mapToObj(net::share).toList(),
                honest().mapToObj(net::share).toList(),
                net.validators().boxed().collect(Collectors.toMap(validator -> validator, traffic::elementsFrom)),
                traffic.blinds(),
                reserveFolds().stream()
                        .map(fold -> Weights.derive(fold.id().bytes(), 1).getFirst())
                        .toList());
    }

    private List<Fold> reserveFolds() {
        Chunk chunk = Run.ofReserves(auction, RESERVES, List.of(reserve)).check(cluster.key(), new int[] {0});
        return proposals()
                .filter(propose -> propose.chunk().equals(RESERVES))
                .map(OpeningMessage.Propose::claim)
                .distinct()
                .flatMap(claim -> chunk.ciphertexts().fold(claim).stream())
                .toList();
    }

    private Stream<OpeningMessage.Propose> proposals() {
        return traffic.all(OpeningMessage.Propose.class)
                .filter(propose -> propose.auction().equals(auction))
                .distinct();
    }

    private Stream<ChunkId> proved() {
        return traffic.all(OpeningMessage.Proved.class)
                .map(OpeningMessage.Proved::chunk)
                .distinct();
    }

    /** How many validators have sent such a message about the target auction. */
    private <T> long senders(Class<T> kind, Function<? super T, Digest> about) {
        return net.validators()
                .filter(validator ->
                        traffic.from(validator, kind).stream().map(about).anyMatch(auction::equals))
                .count();
    }

    private Optional<LotShares> apiShares(int validator) {
        return net.client
                .reader()
                .shares(validator, 0, auction, 0, 0)
                .handle((shares, _) -> Optional.ofNullable(shares))
                .join();
    }

    private static IntStream honest() {
        return IntStream.rangeClosed(CORRUPT + 1, SIZE);
    }

    private static String readIfStillThere(Path file) throws IOException {
        try {
            return latin(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    private static String latin(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
