package gavel.rehearsal.lies;

import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.quorum.Ballot;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A lane that carries whatever it is given. It holds each certificate back while it tries for a rival one. */
final class SmugglersLane {
    private static final int ASKS = 6;
    private static final Duration ASK_AGAIN = Duration.ofMillis(200);

    /** For the rival batch, which goes first to as many voters as the true one can do without. */
    private static final Duration HEAD_START = Duration.ofMillis(20);

    private static final int MOST_HELD_BACK_MS = 3000;

    private record Round(Batch batch, Ballot ballot) {}

    private final Forger forger;
    private final Batch.Place place;
    private final List<Entries> waiting = new ArrayList<>();
    private Optional<CertifiedHeader> last = Optional.empty();
    private @Nullable Round round;

    SmugglersLane(Forger forger, Digest auction) {
        this.forger = forger;
        // So few boots to choose from that a twin, or this liar after a restart, often starts the same lane again.
        LaneId lane = new LaneId(
                forger.peer().validator(), Integer.MAX_VALUE - forger.random().nextInt(2));
        this.place = new Batch.Place(auction, forger.peer().shard(), lane);
    }

    void add(Entries entries) {
        waiting.add(entries);
        propose();
    }

    /** Returns whether the vote was for this lane. */
    boolean take(int sender, LaneMessage.Voted voted) {
        Round voting = round;
        if (voting == null || !voting.ballot().statement().equals(voted.batch())) {
            return false;
        }
        voting.ballot().add(sender, voted.vote()).ifPresent(certificate -> {
            CertifiedHeader tip = new CertifiedHeader(voting.batch().header(), certificate);
            last = Optional.of(tip);
            round = null;
            forger.keepOffering(forger.rival(voting.batch()));
            forger.host()
                    .after(
                            Duration.ofMillis(forger.random().nextInt(MOST_HELD_BACK_MS)),
                            () -> forger.host()
                                    .send(
                                            forger.shard().subList(0, 1),
                                            new LaneMessage.Tips(place.auction(), List.of(tip))));
            propose();
        });
        return true;
    }

    private void propose() {
        if (round == null && !waiting.isEmpty()) {
            Entries entries = Entries.concat(waiting);
            waiting.clear();
            Batch batch = Batch.next(forger.cluster(), place, last, entries, entries.tree(), forger.identity());
            round = new Round(
                    batch,
                    new Ballot(forger.cluster(), place.shard(), batch.header().digest()));
            Cluster cluster = forger.cluster();
            forger.host().send(forger.shard().subList(0, cluster.size() - cluster.quorum()), forger.rival(batch));
            Round asked = round;
            forger.host().after(HEAD_START, () -> ask(asked, ASKS));
        }
    }

    private void ask(Round asked, int times) {
        if (asked.equals(round) && times > 0) {
            forger.broadcast(new LaneMessage.Propose(asked.batch()));
            forger.host().after(ASK_AGAIN, () -> ask(asked, times - 1));
        }
    }
}
