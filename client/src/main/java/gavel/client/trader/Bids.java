package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.file.Evidence;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** One account's bids in one auction, with those that wait in its cancelled listings. */
public final class Bids {
    private Bids() {}

    /** Reads, and makes every check that {@link #send} would. It reports mistakes and slips, and seals nothing. */
    public Plan plan(Request request, Consent consent) {
        throw new UnsupportedOperationException();
    }

    /**
     * Reads, plans, stores, sends and reads again. If it throws, nothing was stored or sent: {@link NothingSent} for
     * mistakes and slips, ClusterException if the auction has closed or a needed read failed, UncheckedIOException for the disk.
     */
    public Outcome send(Request request, Consent consent, Progress progress) {
        throw new UnsupportedOperationException();
    }

    /** The same, but it stops waiting for receipts once none has come for so long. Sending goes on behind it. */
    public Outcome send(Request request, Consent consent, Progress progress, Duration patience) {
        throw new UnsupportedOperationException();
    }

    public Outcome place(List<Wish> wishes, Consent consent, Progress progress) {
        return send(new Request.Place(wishes), consent, progress);
    }

    /** @param anyAmount allows amounts outside their lots' ranges, and no other slip */
    public Outcome place(List<Wish> wishes, boolean anyAmount, Progress progress) {
        return place(wishes, anyAmount ? Consent.of(Slip.Kind.RANGE) : Consent.NONE, progress);
    }

    /** Replaces the bid with this reference, lot or start of a slot, and returns the new one. */
    public OwnBid replace(String which, Money amount, Optional<Money> deposit, Consent consent) {
        return replace(List.of(new Repricing(BidName.of(which), amount, deposit)), consent, Progress.NONE)
                .bids()
                .getFirst();
    }

    public Outcome replace(List<Repricing> repricings, Consent consent, Progress progress) {
        return send(new Request.Replace(repricings), consent, progress);
    }

    public Outcome withdraw(List<BidName> names, Progress progress) {
        return send(new Request.Withdraw(names), Consent.NONE, progress);
    }

    /** Withdraws one bid, and throws ClusterException unless that is confirmed. */
    public Outcome withdraw(String which) {
        throw new UnsupportedOperationException();
    }

    /** Reads the cluster and sends nothing. Without a quorum it gives what the folder has, with a doubt. */
    public Statement statement(Progress progress) {
        throw new UnsupportedOperationException();
    }

    /** What the folder has, without the cluster. Its doubt is that of this process's last read. */
    public Statement stored() {
        throw new UnsupportedOperationException();
    }

    /** The bids of a {@link #statement}. It throws if that has a doubt. */
    public List<OwnBid> refresh(Progress progress) {
        throw new UnsupportedOperationException();
    }

    /** Asks one validator for entries that the folder lacks, and reads a quorum if it has any. Cheap enough for every few seconds. */
    public void glance(int validator) {
        throw new UnsupportedOperationException();
    }

    public boolean hasUnfinished() {
        throw new UnsupportedOperationException();
    }

    /** Sends this folder's last words that have no receipt. Those on their way already are not sent twice. */
    public void resend(Progress progress) {
        throw new UnsupportedOperationException();
    }

    /** The receipt of a bid's latest change, or the proof of its row. A slot names its own. */
    public Proof evidence(String which) {
        throw new UnsupportedOperationException();
    }

    /** @param doubt present if no quorum could say that the bid has no later change */
    public record Proof(Evidence evidence, Optional<String> doubt) {}

    /** The lots' names, from the folder if it has them. */
    public List<String> lots() {
        throw new UnsupportedOperationException();
    }

    public boolean hasLot(String name) {
        throw new UnsupportedOperationException();
    }

    /** Starts the first read, and returns at once. It is optional. */
    public void getReady() {}
}
