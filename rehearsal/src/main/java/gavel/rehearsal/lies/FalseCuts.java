package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.TallyMessage;
import gavel.protocol.Cluster;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Tip;
import gavel.protocol.ledger.Command;
import gavel.protocol.quorum.Ballot;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Reports nothing, attests every cut, and races the honest to the log with cuts of its own: the least that a quorum's
 * reports allow, or one that is short of that, backdated, or ends on a batch with no certificate. It also asks
 * for signatures that the cut lacks an entry which it most likely has, and names false roots for its peers to second.
 */
final class FalseCuts implements Deceit {
    private static final Cut NOTHING = new Cut(List.of());

    private record Proposal(Cut cut, Ballot ballot) {}

    private final Forger forger;
    private final Map<Digest, Map<Integer, Cut>> reports = new HashMap<>();
    private final Map<Digest, BatchId> latestBatches = new HashMap<>();
    private final Map<Digest, Digest> latestSlots = new HashMap<>();
    private final Map<Digest, Proposal> proposals = new HashMap<>();

    FalseCuts(Forger forger) {
        this.forger = forger;
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        if (message instanceof TallyMessage.Signed signed) {
            List<Digest> roots = Collections.nCopies(signed.roots().size(), Digest.ZERO);
            onward.accept(to, new TallyMessage.Signed(signed.auction(), signed.kind(), roots, signed.vote()));
        } else if (!(message instanceof CloseMessage.Sealed || message instanceof CloseMessage.ProposeCut)) {
            onward.accept(to, message);
        }
    }

    @Override
    public void hear(Peer from, Message message) {
        if (from.shard() != forger.peer().shard() || from.equals(forger.peer())) {
            return;
        }
        switch (message) {
            case LaneMessage.Tick tick ->
                tick.batch().ifPresent(batch -> {
                    latestBatches.put(tick.auction(), batch.id());
                    if (batch.entries().count() > 0) {
                        latestSlots.put(tick.auction(), batch.entries().slot(tick.auction(), from.shard(), 0));
                    }
                });
            case CloseMessage.Attested attested -> askToExclude(attested.auction());
            case CloseMessage.Sealed(var auction, var report)
            when !report.claims().equals(NOTHING) -> onReport(auction, from, report.claims());
            case CloseMessage.ProposeCut(var auction, var cut, var _) -> {
                Digest statement = CutProof.statement(auction, cut);
                forger.host()
                        .send(List.of(from), new CloseMessage.AttestCut(auction, statement, forger.vote(statement)));
            }
            case CloseMessage.AttestCut attested -> onAttested(from, attested);
            default -> {}
        }
    }

    private void askToExclude(Digest auction) {
        Digest slot = latestSlots.get(auction);
        if (slot != null) {
            Message ask = new CloseMessage.AskExcluded(auction, List.of(List.of(Digest.ZERO), List.of(slot)));
            forger.broadcast(ask);
        }
    }

    private void onReport(Digest auction, Peer from, Cut claims) {
        Map<Integer, Cut> known = reports.computeIfAbsent(auction, _ -> new TreeMap<>());
        known.put(from.validator(), claims);
        Cluster cluster = forger.cluster();
        if (known.size() == 1 || forger.random().nextInt(cluster.size()) < 4) {
            forger.broadcast(new CloseMessage.Sealed(
                    auction, new Report(NOTHING, forger.vote(Report.statement(auction, NOTHING)))));
            List<Cut> chosen = forger.shard().stream()
                    .map(peer -> known.get(peer.validator()))
                    .filter(Objects::nonNull)
                    .limit(forger.random().nextInt(cluster.quorum() - cluster.overlap(), cluster.quorum()))
                    .toList();
            propose(auction, cut(auction, chosen));
        }
    }

    private Cut cut(Digest auction, List<Cut> covered) {
        Map<LaneId, Tip> tips = new TreeMap<>();
        List<Tip> ends = new ArrayList<>();
        covered.forEach(report -> ends.addAll(report.tips()));
        List<Claim> claims = new ArrayList<>();
        covered.forEach(report -> claims.addAll(report.claims()));
        BatchId latest = latestBatches.get(auction);
        switch (forger.random().nextInt(6)) {
            case 0 -> claims.clear();
            case 1 ->
                claims.replaceAll(claim -> new Claim(
                        claim.lane(),
                        claim.number(),
                        claim.stampNs() - Duration.ofSeconds(2).toNanos()));
            case 2 -> {
                if (latest != null && !ends.isEmpty()) {
                    ends.addFirst(new Tip(
                            latest.lane(),
                            latest.number(),
                            latest.digest(),
                            ends.getLast().stampNs()));
                }
            }
            default -> {}
        }
        ends.forEach(tip -> tips.merge(tip.lane(), tip, (old, _) -> old.number() >= tip.number() ? old : tip));
        return Cut.of(List.copyOf(tips.values()), claims);
    }

    private void propose(Digest auction, Cut cut) {
        Digest statement = CutProof.statement(auction, cut);
        Ballot ballot = new Ballot(forger.cluster(), forger.peer().shard(), statement);
        var _ = ballot.add(forger.peer().validator(), forger.vote(statement));
        proposals.putIfAbsent(statement, new Proposal(cut, ballot));
        forger.broadcast(new CloseMessage.ProposeCut(auction, cut));
    }

    private void onAttested(Peer from, CloseMessage.AttestCut attested) {
        Proposal proposal = proposals.get(attested.statement());
        if (proposal != null) {
            proposal.ballot().add(from.validator(), attested.vote()).ifPresent(certificate -> {
                proposals.remove(attested.statement());
                CutProof proof = new CutProof(attested.auction(), forger.peer().shard(), proposal.cut(), certificate);
                List<Peer> log = forger.shard().stream()
                        .map(peer -> new Peer(peer.validator(), 0))
                        .toList();
                forger.host().send(log, new LogMessage.Submit(new Command.CloseShard(proof)));
            });
        }
    }
}
