package gavel.core.lane;

import gavel.core.Self;
import gavel.core.message.LaneMessage;
import gavel.protocol.Listing;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Votes for batches: once for each place in a lane, only on the certificate of the batch before, only while bidding is
 * open here, and only after the batch is on disk. It does not look at signatures or proofs of bids.
 */
final class Voter {
    /** Proposals that arrive this close together share one signature check and one fsync. */
    private static final Duration GATHER = Duration.ofMillis(3);

    private record Proposal(int sender, Batch batch, Digest digest) {}

    private final Self self;
    private final Listing listing;
    private final Replica replica;
    private final Allowances allowances;
    private final Pace pace;
    private final BooleanSupplier open;
    private final Runnable onChange;
    private List<Proposal> gathered = new ArrayList<>();

    Voter(
            Self self,
            Listing listing,
            Replica replica,
            Allowances allowances,
            Pace pace,
            BooleanSupplier open,
            Runnable onChange) {
        this.self = self;
        this.listing = listing;
        this.replica = replica;
        this.allowances = allowances;
        this.pace = pace;
        this.open = open;
        this.onChange = onChange;
    }

    void receive(int sender, Batch batch) {
        BatchHeader header = batch.header();
        Proposal proposal = new Proposal(sender, batch, header.digest());
        if (!replica.isOurs(header) || !isWanted(proposal) || !allowances.spend(sender, header.count())) {
            return;
        }
        if (gathered.isEmpty()) {
            self.host().after(GATHER, this::decide);
        }
        gathered.add(proposal);
    }

    private boolean isWanted(Proposal proposal) {
        BatchHeader header = proposal.batch().header();
        return replica.find(header.lane())
                .map(lane -> header.number() > lane.height() || lane.misses(header.number(), proposal.digest()))
                .orElse(true);
    }

    private void decide() {
        List<Proposal> proposals = gathered;
        gathered = new ArrayList<>();
        Checks checks = new Checks(self.cluster());
        List<BooleanSupplier> verdicts = new ArrayList<>();
        proposals.forEach(proposal -> verdicts.add(check(proposal.batch(), checks)));
        long startNs = self.host().monotonicNs();
        List<Boolean> sound =
                verdicts.stream().map(BooleanSupplier::getAsBoolean).toList();
        pace.checked(proposals.size(), self.host().monotonicNs() - startNs);
        List<Proposal> accepted = new ArrayList<>();
        for (int i = 0; i < proposals.size(); i++) {
            Proposal proposal = proposals.get(i);
            if (!sound.get(i)) {
                allowances.exhaust(proposal.sender());
            } else if (accept(proposal.batch(), proposal.digest()) && open.getAsBoolean()) {
                accepted.add(proposal);
            }
        }
        if (!accepted.isEmpty()) {
            vote(accepted);
        }
        onChange.run();
    }

    private BooleanSupplier check(Batch batch, Checks checks) {
        Entries entries = batch.entries();
        // An empty batch exists only to give receipts for a full one, so the cap on entries caps batches too.
        boolean useful = entries.count() > 0
                || batch.previous()
                        .filter(before -> before.header().count() > 0)
                        .isPresent();
        int lots = listing.lots().size();
        if (!useful
                || !batch.matchesHeader(self.cluster())
                || IntStream.range(0, entries.count()).anyMatch(i -> entries.lot(i) >= lots)) {
            return Checks.FAILED;
        }
        List<BooleanSupplier> verdicts = new ArrayList<>();
        verdicts.add(batch.signedHeader().check(checks));
        batch.previous().ifPresent(before -> verdicts.add(before.check(checks)));
        return Checks.all(verdicts);
    }

    /** Stores a sound batch if there is a place for it, and says whether it may have this process's vote. */
    private boolean accept(Batch batch, Digest digest) {
        BatchHeader header = batch.header();
        batch.previous().ifPresent(replica::certify);
        if (!replica.hasRoom(header.lane(), header.end())) {
            return false;
        }
        Lane lane = replica.lane(header.lane());
        boolean mayVote = lane.mayVote(header.number(), digest);
        if (mayVote) {
            lane.promise(batch.signedHeader());
        }
        if (lane.misses(header.number(), digest) || (lane.promised(digest) && !lane.holdsLoose(digest))) {
            replica.keep(batch, digest);
        }
        return mayVote;
    }

    /** The time is past every stamp held here, so that a skewed clock cannot put a later bid first. */
    private void vote(List<Proposal> proposals) {
        long timeNs = Math.min(Math.max(self.host().wallNs(), replica.latestStampNs() + 1), listing.closeNs() - 1);
        List<Vote> votes = self.votes(proposals.stream().map(Proposal::digest).toList(), timeNs);
        self.store().afterSync(() -> send(proposals, votes));
    }

    private void send(List<Proposal> proposals, List<Vote> votes) {
        for (int i = 0; i < votes.size(); i++) {
            Proposal proposal = proposals.get(i);
            int owner = proposal.batch().header().lane().owner();
            self.send(owner, new LaneMessage.Voted(replica.auction(), proposal.digest(), votes.get(i)));
        }
    }
}
