package gavel.core.close;

import gavel.core.bidding.Lanes;
import gavel.core.host.Backoff;
import gavel.core.host.CloseTimes.Step;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.lane.ShardLimits;
import gavel.core.message.CloseMessage;
import gavel.protocol.Listing;
import gavel.protocol.api.Reason;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's part in closing an auction. It only moves forward:
 *
 * <ul>
 *   <li>From open to sealed: at the close by its own clock, on seeing the cut in the log, or on being told in recovery
 *       that an earlier boot had sealed. The seal is on disk before the first report leaves.
 *   <li>Sealed, it waits for the votes that are still on their way, and then reports until it has an attested cut. With its
 *       first report it acks the last batches in it, so their receipts need no cut.
 *   <li>Sealed or not, its {@link CutMaker} works on any quorum of reports.
 * </ul>
 */
public final class Closing {
    /** Present once this process has sealed. */
    public static final Table<Boolean> SEALED = new Table<>("sealed", Boolean.class);

    /** A report from each validator that has sealed, to remind it should it lose its disk. */
    public static final Table<Report> SEALS = new Table<>("seal", Report.class);

    private final Self self;
    private final Digest auction;
    private final Listing listing;
    private final Lanes lanes;
    private final CutMaker cutMaker;
    private final Exclusions exclusions;
    private final Backoff reporting;
    private final Map<Integer, Report> seals = new TreeMap<>();
    private @Nullable Cut reported;
    private boolean sealed;
    private boolean wasOpen;
    private boolean announced;
    private boolean alarmSet;
    private boolean finished;

    public Closing(Self self, Digest auction, Listing listing, Lanes lanes, Consumer<CutProof> submit) {
        this.self = self;
        this.auction = auction;
        this.listing = listing;
        this.lanes = lanes;
        this.cutMaker = new CutMaker(self, auction, lanes.tips(), submit);
        this.exclusions = new Exclusions(self, auction, lanes);
        this.reporting = new Backoff(self, Repeat.REPORT);
        this.sealed = SEALED.get(self.store(), auction).isPresent();
        SEALS.scan(self.store(), report -> seals.put(report.vote().validator(), report), auction);
    }

    /** Whether this process may vote in the lanes now. */
    public boolean open() {
        return self.active() && !sealed && self.host().wallNs() < listing.closeNs();
    }

    /** Whether this process knows that the validator, which may be its own, has sealed while bidding has no cut. */
    public boolean hasSealed(int validator) {
        return !finished && (validator == self.validator() ? sealed : seals.containsKey(validator));
    }

    public Exclusions exclusions() {
        return exclusions;
    }

    public Optional<Report> sealOf(int validator) {
        return Optional.ofNullable(seals.get(validator));
    }

    /** Recovery: seals if a peer shows this validator's own report. Its bare word would let a liar end the bidding. */
    public void inheritSeal(Report report) {
        if (!sealed && isSignedBy(self.validator(), report)) {
            seal();
        }
    }

    /** The cut is in the log, or the auction is cancelled: nothing is left to vote on or report. */
    public void finish(Reason reason) {
        if (!finished) {
            finished = true;
            seal();
            lanes.end(reason);
        }
    }

    /** Called about ten times a second once recovery has ended. */
    public void tick() {
        if (finished) {
            return;
        }
        cutMaker.retry();
        if (!announced && open()) {
            wasOpen = true;
            setAlarm();
        } else if (!announced) {
            announced = true;
            self.closeTimes().reach(listing, Step.SEAL);
            seal();
            self.host().after(lanes.lastVotesWait(), this::reportFirst);
            lanes.end(Reason.CLOSED);
        } else if (reported != null && !cutMaker.hasProof() && reporting.isDue(Timer.REPORT_AGAIN.ns())) {
            report(reported);
        }
    }

    public void onMessage(int sender, CloseMessage message) {
        switch (message) {
            case CloseMessage.Sealed it -> onSealed(sender, it.report());
            case CloseMessage.ProposeCut it -> onProposal(sender, it);
            case CloseMessage.AttestCut it -> onAttested(sender, it);
            case CloseMessage.Attested it -> onProof(it.proof());
            case CloseMessage.AskBacks it when !finished -> cutMaker.onAskBacks(sender, it.statements());
            case CloseMessage.Backs it when !finished -> cutMaker.onBacks(sender, it);
            case CloseMessage.AskBacks _, CloseMessage.Backs _ -> {}
            case CloseMessage.AskExcluded it -> exclusions.onAsk(sender, it);
            case CloseMessage.Excluded it -> exclusions.onExcluded(sender, it);
        }
    }

    public void onSealed(int sender, Report report) {
        if (!finished
                && !cutMaker.has(sender, report)
                && report.claims().points().size()
                        <= ShardLimits.pointsInAReport(self.cluster().size())
                && isSignedBy(sender, report)) {
            if (seals.putIfAbsent(sender, report) == null) {
                SEALS.put(self.store(), report, auction, sender);
            }
            cutMaker.onReport(sender, report);
        }
    }

    /** An honest cut has its maker's tips and the reports' points. */
    public void onProposal(int sender, CloseMessage.ProposeCut proposed) {
        int validators = self.cluster().size();
        if (!finished && proposed.cut().points().size() <= (validators + 1) * ShardLimits.pointsInAReport(validators)) {
            cutMaker.onProposal(sender, proposed);
        }
    }

    public void onAttested(int sender, CloseMessage.AttestCut attested) {
        if (!finished) {
            cutMaker.onAttested(sender, attested);
        }
    }

    public void onProof(CutProof proof) {
        if (!finished) {
            cutMaker.onProof(proof);
        }
    }

    /** The lanes may have the certificates that a report or a cut was waiting for. */
    public void onCertified() {
        if (!finished) {
            cutMaker.advance();
        }
    }

    private boolean isSignedBy(int validator, Report report) {
        return report.vote().validator() == validator
                && new Checks(self.cluster())
                        .vote(self.shard(), Report.statement(auction, report.claims()), report.vote())
                        .getAsBoolean();
    }

    private void setAlarm() {
        long leftNs = listing.closeNs() - self.host().wallNs();
        if (!alarmSet && leftNs < Timer.CLOSE_ALARM.ns()) {
            alarmSet = true;
            self.host().after(Duration.ofNanos(Math.max(leftNs, 1_000)), () -> {
                alarmSet = false;
                tick();
            });
        }
    }

    /** A boot that found the auction sealed acks nothing, since an earlier one may have reported less. */
    private void reportFirst() {
        if (!finished) {
            reported = lanes.tips().report();
            if (wasOpen) {
                lanes.ackReported();
            }
            reporting.restart();
            report(reported);
        }
    }

    /**
     * A boot repeats its first report, which is safe because nothing is acked after it. If reports followed the tips, a liar
     * could release hidden certificates one by one, so that no cut ever covered them.
     */
    private void report(Cut claims) {
        Report report = new Report(claims, self.vote(Report.statement(auction, claims)));
        self.store().afterSync(() -> {
            self.closeTimes().reach(listing, Step.REPORT);
            self.broadcast(new CloseMessage.Sealed(auction, report));
        });
    }

    private void seal() {
        if (!sealed) {
            sealed = true;
            SEALED.put(self.store(), true, auction);
        }
    }
}
