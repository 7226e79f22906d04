package gavel.rehearsal.secrecy;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.Quorum;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Blind;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Four validator processes, of which three open, crash at each step around the unlock. After each, the test works out
 * what everything ever sent would open. It holds the key shares only to recognise shares in the traffic.
 */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AllOrNoneTest {
    private static final int SIZE = 4;
    private static final int LOTS = 2;
    /** Two whole chunks, which are combined during bidding, and the start of a third, which waits for the cut. */
    private static final int BIDS = 70;

    private static final Duration UNTIL_THE_CLOSE = Duration.ofHours(1);

    @TempDir
    private Path dir;

    private final List<Ciphertext> sealed = new ArrayList<>();
    private TappedCluster net;
    private Digest auction;
    private List<KeyShare> shares;

    @AfterEach
    void stop() {
        net.close();
    }

    @Test
    void theTrafficOpensNothingUntilOneMessageOpensEverything() throws Exception {
        net = new TappedCluster(dir, SIZE, SIZE - 1);
        shares = net.validators().mapToObj(net::share).toList();
        for (int validator = 1; validator <= SIZE; validator++) {
            net.spawn(validator, Duration.ZERO, validator <= 2 ? Tap.Fuse.NONE : Tap.Fuse.BEFORE_HELD);
        }
        net.awaitRecovery();
        listAndBid();
        for (int validator = 1; validator <= SIZE; validator++) {
            net.setClockAhead(validator, UNTIL_THE_CLOSE);
        }

        awaitCrashes(3, 4);
        assertThat(net.stage(1, auction)).contains(Stage.CLOSED);
        assertThat(openable()).as("with one vote too few for the unlock").isEmpty();

        net.spawn(3, UNTIL_THE_CLOSE, Tap.Fuse.BEFORE_RELEASE);
        awaitCrashes(3);
        net.spawn(4, UNTIL_THE_CLOSE, Tap.Fuse.BEFORE_RELEASE);
        awaitCrashes(4);
        assertThat(net.validators().filter(this::hasReleased)).containsExactly(1, 2);
        assertThat(openable()).as("with one release too few").isEmpty();

        net.spawn(3, UNTIL_THE_CLOSE, Tap.Fuse.DURING_RELEASE);
        awaitCrashes(3);
        assertThat(net.traffic.all(OpeningMessage.Keys.class)).isEmpty();
        assertThat(openable())
                .as("with a last release that reached no validator")
                .isEqualTo(sealed);

        net.spawn(4, UNTIL_THE_CLOSE, Tap.Fuse.NONE);
        var reader = net.client.reader();
        assertThat(reader.lot(auction, 0).thenCompose(reader::rows).join())
                .hasSize(BIDS / LOTS)
                .noneMatch(row -> row.status() == Status.UNOPENABLE);
    }

    private void listAndBid() throws Exception {
        Sealer.Bidder bidder = net.enrol("bidder");
        Listing listing = TappedCluster.listing("day", UNTIL_THE_CLOSE, LOTS);
        auction = listing.id(net.cluster);
        sealed.addAll(
                new Sealer(net.cluster, auction).reserves(Collections.nCopies(LOTS, new Money(5)), new SecureRandom()));
        net.list(listing, List.copyOf(sealed));
        Entries bids = net.bid(
                listing,
                IntStream.range(0, BIDS)
                        .mapToObj(i -> Sealer.Value.bid(
                                bidder,
                                i % LOTS,
                                Line.numbered(i + 1L),
                                Revision.at(0),
                                Entries.NO_MARK,
                                new Money(i),
                                Money.ZERO))
                        .toList());
        IntStream.range(0, BIDS).mapToObj(bids::ciphertext).forEach(sealed::add);
    }

    private void awaitCrashes(int... validators) throws Exception {
        for (int validator : validators) {
            net.awaitCrash(validator);
        }
        net.leaveTimeToAnswer(IntStream.of(1, 2));
    }

    private boolean hasReleased(int validator) {
        return !net.traffic.from(validator, OpeningMessage.Release.class).isEmpty();
    }

    private List<Ciphertext> openable() {
        Set<Element> heard = Set.copyOf(net.traffic.allElements());
        Set<Integer> unblinded = net.traffic.blinds().stream()
                .flatMap(List::stream)
                .filter(blind -> opens(blind.sealed(), heard, Set.of()))
                .map(Blind::validator)
                .collect(Collectors.toSet());
        return sealed.stream().filter(target -> opens(target, heard, unblinded)).toList();
    }

    /** By the key, or by some quorum's shares, apart or combined, that are plain or have open blinds. */
    private boolean opens(Ciphertext target, Set<Element> heard, Set<Integer> unblinded) {
        Points u = Group.standard().decode(target.u().bytes());
        Predicate<Scalar> wasSent = secret -> heard.contains(u.multiply(secret).element());
        return net.validators().anyMatch(absent -> {
            List<KeyShare> plain =
                    shares.stream().filter(share -> share.validator() != absent).toList();
            List<KeyShare> blinded =
                    plain.stream().map(share -> share.blinded(auction)).toList();
            List<Integer> members = plain.stream().map(KeyShare::validator).toList();
            Quorum quorum = new Quorum(net.cluster.key(), members);
            Predicate<List<KeyShare>> combined = all -> wasSent.test(
                    quorum.combineScalars(all.stream().map(KeyShare::secret).toList()));
            return combined.test(plain)
                    || (unblinded.containsAll(members) && combined.test(blinded))
                    || plain.stream()
                            .allMatch(share -> wasSent.test(share.secret())
                                    || (unblinded.contains(share.validator())
                                            && wasSent.test(
                                                    share.blinded(auction).secret())));
        });
    }
}
