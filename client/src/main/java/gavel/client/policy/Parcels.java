package gavel.client.policy;

import gavel.client.Fate;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The entries of one {@link Delivery}. It takes what validators say of them, and gives each its fate. */
final class Parcels {
    /** What one validator's answers showed. */
    static final class Findings {
        /** It gave some parcel its first receipt. */
        boolean served;

        /** It lied, or said that it cannot serve. */
        boolean failed;

        /** It may have put an entry in a batch, and has no receipt for it. */
        boolean pending;

        /** It gave a reason against some entry, which takes other validators' word to confirm or refute. */
        boolean refused;

        /** It has no room for some entry's account. */
        boolean full;

        /** Some entry's account has used its allowance or its funds. */
        boolean usedUp;

        /** Negative unless it is busy. */
        int retryAfterMs = -1;

        /** Those in which it claims a flaw that the client can check. */
        final List<Parcel> suspects = new ArrayList<>(0);
    }

    /** How long a refusal waits for the other copies' answers. A validator holds an entry no longer during bidding. */
    private static final long FOR_COPIES_NS = Duration.ofSeconds(5).toNanos();

    private final Routes routes;
    private final Errands errands;
    private List<Parcel> open;

    /** Refused for a reason that is not final, and sent no further, while a request with a copy is still out. */
    private final List<Map.Entry<Parcel, Reason>> doubted = new ArrayList<>(0);

    /** Whether some validator may have put the entries in a batch without saying so. */
    private boolean maybeTaken;

    Parcels(Routes routes, Errands errands, List<Parcel> parcels) {
        this.routes = routes;
        this.errands = errands;
        this.open = parcels;
    }

    /** Those that needed more tries at the last {@link #settle}. */
    List<Parcel> open() {
        return open;
    }

    /** How many of those have no fate by now. */
    int countWithoutFate() {
        return (int) open.stream().filter(parcel -> !parcel.fate().isDone()).count();
    }

    boolean hasDoubts() {
        return !doubted.isEmpty();
    }

    void mayHaveBeenTaken() {
        maybeTaken = true;
    }

    /**
     * @param answers for {@code asked}, with their certificates verified
     * @param listingMayLag whether it is too early to take an unknown auction for a refusal
     */
    Findings hear(int validator, List<Parcel> asked, Answers answers, boolean listingMayLag) {
        Findings found = new Findings();
        for (int i = 0; i < asked.size(); i++) {
            Parcel parcel = asked.get(i);
            switch (answers.answers().get(i)) {
                case Answers.Acknowledged answer -> {
                    Receipt receipt = answers.receipt(answer);
                    boolean sound = receipt.names(errands.auction(), errands.shard(), parcel.leaf());
                    found.served |= sound && parcel.fate().complete(new Fate.Acknowledged(receipt));
                    found.failed |= !sound;
                    maybeTaken |= !sound;
                }
                case Answers.Pending _ -> found.pending = true;
                case Answers.Refused(Reason reason, int hintMs)
                when reason == Reason.BUSY -> found.retryAfterMs = Math.max(0, hintMs);
                case Answers.Refused(Reason reason, int _)
                when reason.isAboutValidator() && reason != Reason.NO_ROOM -> {
                    found.pending |= reason == Reason.NO_QUORUM;
                    found.failed = true;
                }
                case Answers.Refused(Reason reason, int _) when reason == Reason.UNKNOWN_AUCTION && listingMayLag -> {}
                case Answers.Refused(Reason reason, int _) -> {
                    parcel.refusedBy(validator, reason, routes.transport().monotonicNs());
                    found.refused = true;
                    found.usedUp |= reason == Reason.TOO_MANY_BIDS || reason == Reason.INSUFFICIENT_FUNDS;
                    found.full |= reason == Reason.NO_ROOM;
                    if (reason == Reason.BAD_SIGNATURE || reason == Reason.BAD_PROOF) {
                        found.suspects.add(parcel);
                    }
                }
            }
        }
        maybeTaken |= found.pending;
        return found;
    }

    /** Gives up those that are flawed, and then says whether any was sound. */
    void examine(List<Parcel> suspects, Consumer<Boolean> then) {
        errands.examine(new Entries(Parcel.bytes(suspects)), flaws -> {
            for (int i = 0; i < suspects.size(); i++) {
                Parcel parcel = suspects.get(i);
                flaws.get(i)
                        .ifPresent(flaw -> parcel.fate()
                                .complete(flaw.isFinal() ? new Fate.Refused(flaw) : new Fate.Unknown(flaw)));
            }
            then.accept(flaws.contains(Optional.empty()));
        });
    }

    /**
     * Settles each entry that needs no more tries, and says whether that was all. A reason that is not final is only an
     * objection, and is passed on if no copy may have been taken.
     *
     * @param flying whether a request is still out
     * @param giveUpNs the deadline, which may have moved by the time that it comes
     */
    boolean settle(boolean flying, LongSupplier giveUpNs) {
        Transport transport = routes.transport();
        boolean outOfTime = giveUpNs.getAsLong() - transport.monotonicNs() <= 0 || transport.isClosed();
        List<Parcel> left = new ArrayList<>(0);
        int doubtedBefore = doubted.size();
        for (Parcel parcel : open) {
            if (parcel.fate().isDone()) {
                continue;
            }
            Optional<Reason> refusal =
                    parcel.believedReason(routes.cluster(), routes.transport().monotonicNs());
            if (refusal.filter(Reason::isFinal).isPresent()) {
                parcel.fate().complete(new Fate.Refused(refusal.get()));
            } else if (refusal.isPresent()) {
                doubted.add(Map.entry(parcel, refusal.get()));
            } else if (outOfTime) {
                parcel.fate().complete(new Fate.Unknown());
            } else {
                left.add(parcel);
            }
        }
        open = left;
        if (!flying || transport.isClosed()) {
            endDoubts(flying || maybeTaken);
        } else if (doubtedBefore == 0 && !doubted.isEmpty()) {
            awaitCopies(transport.monotonicNs() + FOR_COPIES_NS, giveUpNs);
        }
        return left.isEmpty();
    }

    private void awaitCopies(long untilNs, LongSupplier giveUpNs) {
        Transport transport = routes.transport();
        long nowNs = transport.monotonicNs();
        long leftNs = Math.min(untilNs - nowNs, giveUpNs.getAsLong() - nowNs);
        if (leftNs > 0) {
            var _ = transport.after(leftNs, () -> awaitCopies(untilNs, giveUpNs));
        } else {
            endDoubts(true);
        }
    }

    private void endDoubts(boolean copyMayBeOut) {
        for (Map.Entry<Parcel, Reason> refused : doubted) {
            // A late refusal makes the parcel wait anew for the rest, and takes nothing from the reason that was
            // believed.
            Reason reason = refused.getKey()
                    .believedReason(routes.cluster(), routes.transport().monotonicNs())
                    .orElse(refused.getValue());
            refused.getKey().fate().complete(copyMayBeOut ? new Fate.Unknown() : new Fate.Unknown(reason));
        }
        doubted.clear();
    }
}
