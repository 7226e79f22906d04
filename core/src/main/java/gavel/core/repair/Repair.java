package gavel.core.repair;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Fetched;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.lane.TickInbox;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes up for what ticks lost or liars kept back: it spreads certificates, fetches batches, and has votes and records
 * repeated. A certificate vouches for its whole lane by hashes, so batches are fetched from the top down, from anyone,
 * with no signature to check.
 */
public final class Repair {

    private static final int FETCHES_PER_LANE = 4;
    private static final int PEERS_ASKED_FOR_OWN_CERTIFICATES = 3;

    /** An owner needs three ticks to act on a reminder, which is as large as a whole tick's votes. */
    private static final int ROUNDS_PER_REMINDER = 5;

    private static final int ROUNDS_PER_COMPARISON = Timer.COMPARE_TIPS.inStepsOf(Timer.AUCTION_ROUND);

    private final Self self;
    private final Replica replica;
    private final TickInbox inbox;
    private final Runnable onChange;
    private final Fetcher<BatchId> fetcher;
    private final CertificateServer server;
    private final Set<LaneId> storing = new HashSet<>();
    private final Set<LaneId> pooledThisRound = new HashSet<>();
    private final Map<LaneId, Integer> nextReminderRound = new HashMap<>();

    /** As of the last round. What is missing only for a moment is on its way, and is not asked for. */
    private Set<Object> seenBefore = Set.of();

    /** For how many ticks in a row each has kept this process from voting. */
    private Map<LaneMessage.Height, Integer> unbackedTicks = Map.of();

    private Map<LaneId, Integer> heightsNow = Map.of();

    /** As of at least one round ago. */
    private Map<LaneId, Integer> heightsBefore = Map.of();

    private int comparedWith;
    private int askedForOwn;
    private int rounds;

    public Repair(Self self, Replica replica, TickInbox inbox, Runnable onChange) {
        this.self = self;
        this.replica = replica;
        this.inbox = inbox;
        this.onChange = onChange;
        this.server = new CertificateServer(self, replica);
        this.fetcher = new Fetcher<>(
                self,
                Timer.BATCH_FETCH.duration(),
                self::holders,
                batch -> new LaneMessage.Fetch(
                        replica.auction(), batch, replica.lane(batch.lane()).lowestMissingWith(batch.number())));
    }

    /** Called about ten times a second. */
    public void round() {
        Set<Object> seen = new HashSet<>();
        for (Lane lane : replica.lanes()) {
            replica.wanted(lane).stream()
                    .limit(FETCHES_PER_LANE)
                    .filter(batch -> seen.add(batch) && seenBefore.contains(batch))
                    .forEach(this::fetch);
            seen.addAll(lane.claims());
            if (lane.claims().stream().anyMatch(seenBefore::contains)) {
                remindOwner(lane);
            }
        }
        seenBefore = seen;
        pooledThisRound.clear();
        heightsBefore = heightsNow;
        heightsNow = replica.lanes().stream().collect(Collectors.toMap(Lane::id, Lane::height));
        fetcher.dropIf(batch -> !replica.lane(batch.lane()).misses(batch));
        if (!replica.isCut() && ++rounds % ROUNDS_PER_COMPARISON == 0) {
            compare();
        }
    }

    /** Fetches all that is missing at once, for when nothing is on its way. */
    public void fetchAll() {
        replica.lanes().forEach(this::fetch);
    }

    /** A peer has said that it holds this batch. */
    void offer(BatchId batch, int peer) {
        if (replica.lane(batch.lane()).misses(batch)) {
            fetcher.offer(batch, self.shardPeers().get(peer - 1));
        }
    }

    public void stop() {
        replica.spares().seekOnly(List.of());
        fetcher.dropIf(_ -> true);
    }

    /**
     * Asks the owners for the certificates that have kept this process from voting for two ticks in a row. One that has
     * died since may have lost them, so it is asked ever more seldom.
     */
    public void askOwners(List<LaneMessage.Height> unbacked) {
        Map<LaneMessage.Height, Integer> ticksNow = new HashMap<>();
        for (LaneMessage.Height batch : unbacked) {
            int ticks = unbackedTicks.getOrDefault(batch, 0) + 1;
            ticksNow.put(batch, ticks);
            if (ticks > 1 && (isLive(batch.lane()) || Integer.bitCount(ticks) == 1)) {
                askCertificates(batch.lane().owner(), List.of(batch));
            }
        }
        unbackedTicks = ticksNow;
    }

    /** Gives the peers this process's certificate of a lane's tip and asks for theirs, so that all come to hold the earliest. */
    public void poolTip(LaneId id) {
        if (pooledThisRound.add(id)) {
            Lane lane = replica.lane(id);
            for (Peer peer : self.others()) {
                server.send(peer.validator(), lane.tip().stream().toList(), false);
                askCertificates(peer.validator(), List.of(new LaneMessage.Height(id, lane.height())));
            }
        }
    }

    /**
     * Has all peers vote again in this process's own lane. One that holds the certificate votes no more, so a few are asked
     * for that. If all were, reading their answers would take longer than a tick.
     */
    public void askForVotes(LaneId own) {
        Lane lane = replica.lane(own);
        self.broadcast(new LaneMessage.AskVotes(replica.auction(), lane.promises()));
        for (int i = 0; i < PEERS_ASKED_FOR_OWN_CERTIFICATES; i++) {
            askedForOwn = self.liveness().otherAfter(askedForOwn);
            askCertificates(askedForOwn, List.of(new LaneMessage.Height(own, lane.height() + 1)));
        }
    }

    public void askCertificates(int peer, List<LaneMessage.Height> batches) {
        self.send(peer, new LaneMessage.AskCertificates(replica.auction(), batches));
    }

    public CertificateServer server() {
        return server;
    }

    /** Sends certificates from above the peer's tips, and says how many signatures that was. */
    public int onHave(int sender, LaneMessage.Have have) {
        Map<LaneId, Integer> heights = new HashMap<>();
        have.heights().forEach(height -> heights.put(height.lane(), height.number()));
        // While ticks flow a peer is a little behind in every lane, and needs no help.
        List<LaneMessage.Height> lagging = replica.lanes().stream()
                .filter(lane -> heights.getOrDefault(lane.id(), 0) < heightsBefore.getOrDefault(lane.id(), 0))
                .map(lane -> new LaneMessage.Height(lane.id(), heights.getOrDefault(lane.id(), 0) + 1))
                .toList();
        return server.sendFrom(sender, lagging);
    }

    public void onBatches(int sender, LaneMessage.Batches reply) {
        replica.spares().onBatches(sender, reply);
        Peer from = self.shardPeers().get(sender - 1);
        Cluster cluster = self.cluster();
        fetcher.onReply(reply.asked(), from, Host.Priority.NORMAL, () -> Fetched.chained(cluster, reply), batches -> {
            Lane lane = replica.lane(reply.asked().lane());
            for (Fetched fetched : batches) {
                if (lane.misses(fetched.id())) {
                    inbox.take(fetched.batch(), fetched.id(), fetched.tree());
                }
            }
            onChange.run();
            // Waiting for the disk keeps a long refill from outrunning it.
            storing.add(lane.id());
            self.store().afterSync(() -> {
                storing.remove(lane.id());
                if (!lane.misses(reply.asked())) {
                    fetch(lane);
                }
            });
        });
    }

    private void fetch(Lane lane) {
        replica.wanted(lane).stream().limit(FETCHES_PER_LANE).forEach(this::fetch);
    }

    private void fetch(BatchId batch) {
        if (!storing.contains(batch.lane())) {
            fetcher.want(batch);
        }
    }

    /** Asks one peer for certificates above those held here. */
    private void compare() {
        List<LaneMessage.Height> heights = replica.lanes().stream()
                .map(lane -> new LaneMessage.Height(lane.id(), lane.height()))
                .toList();
        comparedWith = self.liveness().otherAfter(comparedWith);
        self.send(comparedWith, new LaneMessage.Have(replica.auction(), heights));
    }

    /** Only where the owner has recorded the batch, but later than this process acked it. No record follows the close. */
    private void remindOwner(Lane lane) {
        if (!replica.isClosing() && lane.id().owner() != self.validator()) {
            List<BatchCertificate> behindClaims = lane.claims().stream()
                    .filter(claim -> claim.number() <= lane.recorded().height())
                    .flatMap(claim -> lane.certificates().of(claim.number()).stream())
                    .toList();
            if (!behindClaims.isEmpty()
                    && isLive(lane.id())
                    && rounds >= nextReminderRound.getOrDefault(lane.id(), 0)) {
                nextReminderRound.put(lane.id(), rounds + ROUNDS_PER_REMINDER);
                server.send(lane.id().owner(), behindClaims, true);
            }
        }
    }

    private boolean isLive(LaneId lane) {
        return self.liveness().alive(lane.owner())
                && lane.boot() >= self.boots().of(lane.owner());
    }
}
