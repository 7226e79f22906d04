package gavel.core.close;

import gavel.core.host.Backoff;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.CloseMessage;
import gavel.core.repair.Tips;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Voice;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes a shard's cut out of its reports, and attests the peers'. Every process does both, sealed or not, so no one of
 * them is needed. But each cut costs every peer a check and a signature, so most wait to see whether another's comes. The
 * certificates behind a cut are checked here in the shard, and the log carries only the attestation.
 */
final class CutMaker {
    private static final int MOST_RETRIES_PER_CUT = 32;

    /** How many retries a process that does not go first lets pass, once it has a quorum of reports. */
    private static final int RETRIES_HELD_BACK = 2;

    /** A swollen cut goes out only once in so many retries as it has this many points, or it would fill every link. */
    private static final int POINTS_PER_RETRY = 1024;

    /** A cut of this process. */
    private record Proposal(Cut cut, List<CloseMessage.Backed> backed, Ballot ballot) {}

    /** A peer's cut, which this process has yet to attest. */
    private static final class Unattested {
        final Cut cut;
        final Tips.Backing backing;
        /** Whether each validator's present report is covered, as far as that has been worked out. */
        final Map<Integer, Boolean> covers = new HashMap<>();

        Unattested(Cut cut, Tips.Backing backing) {
            this.cut = cut;
            this.backing = backing;
        }
    }

    private final Self self;
    private final Digest auction;
    private final Tips tips;
    private final Consumer<CutProof> submit;

    /** Each validator's latest report. */
    private final Map<Integer, Reported> reports = new TreeMap<>();

    private final Map<Integer, Unattested> unattested = new TreeMap<>();

    /** Each peer's latest cut, attested or not, so that a repeat costs only the signature. */
    private final Map<Integer, Unattested> cuts = new TreeMap<>();

    /** By statement. A later one covers more reports, and an earlier one may still be attested. */
    private final SequencedMap<Digest, Proposal> proposals = new LinkedHashMap<>();

    private final Backoff proposing;
    private final Backoff askingForWord;
    private int heldBack;
    private int retriesUnsent;
    private int retriesOfCut;
    private int retriesPerCut = 1;
    private boolean submitted;

    CutMaker(Self self, Digest auction, Tips tips, Consumer<CutProof> submit) {
        this.self = self;
        this.auction = auction;
        this.tips = tips;
        this.submit = submit;
        this.proposing = new Backoff(self, Repeat.CUT);
        this.askingForWord = new Backoff(self, Repeat.ASK_BACKING);
        this.heldBack = self.goesFirstFor(self.shard()) ? 0 : RETRIES_HELD_BACK;
    }

    /** Whether this report says nothing new, so that its signature needs no check. */
    boolean has(int sender, Report report) {
        Reported before = reports.get(sender);
        return before != null
                && before.report().claims().equals(report.claims())
                && before.report().vote().boots().equals(report.vote().boots());
    }

    /** Whether it has given the log an attested cut, which then sees to it that the peers get one. */
    boolean hasProof() {
        return submitted;
    }

    /** Takes a new report that its sender has signed. */
    void onReport(int sender, Report report) {
        Reported before = reports.get(sender);
        if (before == null || !before.report().claims().equals(report.claims())) {
            reports.put(sender, new Reported(self, auction, report, tips.backingOfReport(report.claims())));
            cuts.values().forEach(waiting -> waiting.covers.remove(sender));
        } else {
            // It keeps its backing, which a liar could otherwise undo with each new boot.
            before.signedAnew(report);
        }
        advance();
    }

    void onAskBacks(int sender, List<Digest> statements) {
        reports.values().stream()
                .filter(reported -> statements.contains(reported.statement()))
                .flatMap(reported -> reported.word().stream())
                .distinct()
                .forEach(word -> self.send(sender, word));
    }

    void onBacks(int sender, CloseMessage.Backs word) {
        reports.values().forEach(reported -> reported.onWord(sender, word));
    }

    void onProposal(int sender, CloseMessage.ProposeCut proposed) {
        if (!tips.areEndorsed(sender, proposed.backed())) {
            return;
        }
        Unattested waiting = cuts.get(sender);
        if (waiting == null || !waiting.cut.equals(proposed.cut())) {
            Tips.Backing backing = tips.backingOfCut(proposed.cut());
            Optional.ofNullable(waiting).ifPresent(last -> backing.continueFrom(last.backing));
            waiting = new Unattested(proposed.cut(), backing);
            cuts.put(sender, waiting);
        }
        // Its maker holds the certificates of its own report anyway, so that one comes with nobody's word.
        Stream<Cut> own = Stream.ofNullable(reports.get(sender))
                .filter(reported -> reported.backing().isWhole())
                .map(reported -> reported.report().claims());
        waiting.backing.accept(Stream.concat(own, proposed.backed().stream().map(CloseMessage.Backed::points))
                .toList());
        unattested.put(sender, waiting);
        advance();
    }

    void onAttested(int sender, CloseMessage.AttestCut attested) {
        Proposal proposal = proposals.get(attested.statement());
        if (proposal != null && !submitted) {
            proposal.ballot().add(sender, attested.vote()).ifPresent(certificate -> {
                CutProof proof = new CutProof(auction, self.shard(), proposal.cut(), certificate);
                take(proof);
                self.broadcast(new CloseMessage.Attested(proof));
            });
        }
    }

    /** Every process gives the log the first that it gets, so that all of them notice a leader who leaves it waiting. */
    void onProof(CutProof proof) {
        if (!submitted && proof.shard() == self.shard() && proof.verify(self.cluster())) {
            take(proof);
        }
    }

    /** Goes as far as the certificates held here allow. */
    void advance() {
        if (hasReports()) {
            tips.prepareForCut();
            if (!submitted && heldBack == 0 && proposals.isEmpty() && makeCut()) {
                proposing.restart();
                propose();
            }
            unattested.entrySet().removeIf(waiting -> attest(waiting.getKey(), waiting.getValue()));
        }
    }

    /** Asks for the certificates that are still lacking, and for attestations again. */
    void retry() {
        boolean hasProposed = !proposals.isEmpty();
        advance();
        if (!hasReports() || submitted) {
            return;
        }
        heldBack = Math.max(0, heldBack - 1);
        reports.forEach((sender, reported) -> reported.backing().ask(sender));
        unattested.forEach((sender, waiting) -> waiting.backing.ask(sender));
        askForWord();
        retriesOfCut += hasProposed ? 1 : 0;
        if (hasProposed && ++retriesUnsent > latestCut().points().size() / POINTS_PER_RETRY) {
            retriesUnsent = 0;
            // Each cut stands for longer than the last, or liars could keep it changing faster than peers can check it.
            if (retriesOfCut >= retriesPerCut && makeCut()) {
                retriesOfCut = 0;
                retriesPerCut = Math.min(2 * retriesPerCut, MOST_RETRIES_PER_CUT);
                proposing.restart();
                propose();
            } else if (proposing.isDue(Timer.AUCTION_ROUND.ns())) {
                propose();
            }
        }
    }

    private void askForWord() {
        Map<Integer, List<Digest>> awaited = new TreeMap<>();
        for (int validator = 1; validator <= self.cluster().size(); validator++) {
            int asked = validator;
            List<Digest> statements = reports.values().stream()
                    .filter(reported -> reported.awaitsWordOf(asked))
                    .map(Reported::statement)
                    .toList();
            if (!statements.isEmpty()) {
                awaited.put(validator, statements);
            }
        }
        if (!awaited.isEmpty() && askingForWord.isDue(Timer.AUCTION_ROUND.ns(), awaited)) {
            awaited.forEach((asked, statements) -> self.send(asked, new CloseMessage.AskBacks(auction, statements)));
        }
    }

    private void take(CutProof proof) {
        submitted = true;
        submit.accept(proof);
    }

    private boolean hasReports() {
        return reports.size() >= self.cluster().quorum();
    }

    /**
     * Makes a cut, unless the last one will do. It covers every report that is backed, since the peers may have heard
     * another quorum than this process.
     */
    private boolean makeCut() {
        List<Reported> backed =
                reports.values().stream().filter(Reported::canBeShown).toList();
        List<Report> usable = backed.stream().map(Reported::report).toList();
        List<Cut> claims = usable.stream().map(Report::claims).toList();
        if (!isQuorum(usable) || (!proposals.isEmpty() && claims.stream().allMatch(latestCut()::covers))) {
            return false;
        }
        Cut cut = tips.cutCovering(backed.stream().map(Reported::backing).toList());
        Digest statement = CutProof.statement(auction, cut);
        List<CloseMessage.Backed> endorsed = backed.stream()
                .flatMap(reported -> reported.endorsed().stream())
                .toList();
        proposals.putLast(statement, new Proposal(cut, endorsed, new Ballot(self.cluster(), self.shard(), statement)));
        if (proposals.size() > self.cluster().size()) {
            proposals.pollFirstEntry();
        }
        return true;
    }

    private Cut latestCut() {
        return proposals.lastEntry().getValue().cut();
    }

    private void propose() {
        self.broadcast(new CloseMessage.ProposeCut(
                auction, latestCut(), proposals.lastEntry().getValue().backed()));
    }

    /** Says whether the cut is done with. If it is sound and was not attested, its proposer will ask again. */
    private boolean attest(int proposer, Unattested waiting) {
        if (!waiting.backing.isWhole() || !isQuorum(covered(waiting))) {
            return false;
        }
        if (tips.endsOnCertifiedBatches(waiting.cut)) {
            Digest statement = CutProof.statement(auction, waiting.cut);
            self.send(proposer, new CloseMessage.AttestCut(auction, statement, self.vote(statement)));
        }
        return true;
    }

    private List<Report> covered(Unattested waiting) {
        return reports.values().stream()
                .map(Reported::report)
                .filter(report -> waiting.covers.computeIfAbsent(
                        report.vote().validator(), _ -> waiting.cut.covers(report.claims())))
                .toList();
    }

    private boolean isQuorum(List<Report> some) {
        return Voice.choose(
                        some.stream().map(Report::vote).toList(), self.cluster().quorum())
                .isPresent();
    }
}
