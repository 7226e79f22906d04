package gavel.core.opening;

import gavel.core.host.Self;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.ProvedBlind;
import gavel.protocol.opening.SealedBlinds;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The one way to the key share. Every share of every kind is made here, and only when these rules allow it:
 *
 * <ul>
 *   <li>a blinded share of a chunk, once this validator's blind is in the log;
 *   <li>its plain shares of the blinds, once the unlock is in the log and its own clock has passed the close;
 *   <li>a plain share of a chunk, once besides that a quorum has released the blinds.
 * </ul>
 */
final class Gate {
    /** Leave to make shares of one auction's chunks. Safe for any thread. */
    static final class Permit {
        private final Digest auction;
        private final KeyShare key;
        private final AtomicLong made = new AtomicLong();

        private Permit(Digest auction, KeyShare key) {
            this.auction = auction;
            this.key = key;
        }

        Elements shares(Chunk chunk) {
            made.addAndGet(chunk.openable().count());
            return keyFor(chunk.auction()).shares(chunk.ciphertexts());
        }

        ProvedShares provedShares(Chunk chunk) {
            return keyFor(chunk.auction()).provedShares(chunk.ciphertexts());
        }

        /** Folds here, so that U is made of this chunk's ciphertexts and of nothing that the opener chose. */
        Optional<Confirmation> confirm(Chunk chunk, Claim claim) {
            return chunk.ciphertexts()
                    .fold(claim)
                    .map(fold -> new Confirmation(fold, keyFor(chunk.auction()).prove(fold)));
        }

        private KeyShare keyFor(Digest labelled) {
            if (!labelled.equals(auction)) {
                throw new IllegalArgumentException("ciphertexts of auction " + labelled + " are not of " + auction);
            }
            return key;
        }
    }

    record Confirmation(Fold fold, ShareProof proof) {}

    private final Self self;
    private final Auction auction;
    private final Blinds blinds;
    private final Scalar blind;
    private final Permit blinded;
    private final Permit plain;

    Gate(Self self, KeyShare key, Auction auction, Blinds blinds) {
        this.self = self;
        this.auction = auction;
        this.blinds = blinds;
        this.blind = key.blind(auction.id());
        this.blinded = new Permit(auction.id(), key.blinded(auction.id()));
        this.plain = new Permit(auction.id(), key);
    }

    /** For an auction that this process has opened in full. It reads only the clock, so any thread may call it. */
    static Optional<Permit> afterOpening(Self self, KeyShare key, Digest auction, Tables.Finished finished) {
        return self.host().wallNs() >= finished.closeNs() ? Optional.of(new Permit(auction, key)) : Optional.empty();
    }

    /** Seals this validator's blind for the log. Any thread may call it. */
    ProvedBlind sealBlind() {
        return ProvedBlind.make(
                self.cluster(),
                auction.id(),
                self.validator(),
                blind,
                self.identity(),
                self.host().random());
    }

    long sharesMade() {
        return blinded.made.get() + plain.made.get();
    }

    /** The form of this validator's own shares. They are plain only if its blind missed the unlock. */
    Form ownForm() {
        return auction.blind(self.validator()).isPresent() ? Form.BLINDED : Form.PLAIN;
    }

    Optional<Permit> permit(Form form) {
        return switch (form) {
            case BLINDED -> permitAhead().filter(_ -> self.active());
            case PLAIN ->
                Optional.of(plain).filter(_ -> mayRelease() && blinds.open().isPresent());
        };
    }

    /** For blinded shares that stay in memory until a {@link #permit} lets them leave. Recovery may yet bring a bar or a cancellation. */
    Optional<Permit> permitAhead() {
        return Optional.of(blinded).filter(_ -> ownForm() == Form.BLINDED && auction.stage() != Stage.CANCELLED);
    }

    /** The clock counts as well as the log, because 13 liars and one honest vote can put an unlock in the log. */
    boolean mayRelease() {
        return self.active()
                && auction.unlock().isPresent()
                && self.host().wallNs() >= auction.listing().closeNs();
    }

    /** The job that makes this validator's plain shares of the blinds: its whole part in opening the auction. */
    Optional<Supplier<ProvedShares>> release(SealedBlinds sealed) {
        return mayRelease()
                ? Optional.of(() -> plain.keyFor(sealed.auction()).provedShares(sealed.ciphertexts()))
                : Optional.empty();
    }
}
