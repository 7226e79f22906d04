package gavel.core.opening;

import gavel.core.Self;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.ledger.Auction;
import gavel.protocol.opening.Chunk;
import gavel.wire.Digest;
import java.util.Optional;

/** The one way to the key share. Every share of every kind is made here, and only when the rules allow it. */
final class Gate {
    /** Leave to make shares of one auction's chunks. Safe for any thread. */
    static final class Permit {
        private final Digest auction;
        private final KeyShare key;

        private Permit(Digest auction, KeyShare key) {
            this.auction = auction;
            this.key = key;
        }

        Elements shares(Chunk chunk) {
            return keyFor(chunk).shares(chunk.ciphertexts());
        }

        ProvedShares provedShares(Chunk chunk) {
            return keyFor(chunk).provedShares(chunk.ciphertexts());
        }

        /** Folds here, so that U is made of this chunk's ciphertexts and of nothing that the opener chose. */
        Optional<Confirmation> confirm(Chunk chunk, Elements proposed) {
            return chunk.ciphertexts()
                    .fold(proposed)
                    .map(fold -> new Confirmation(fold, keyFor(chunk).prove(fold)));
        }

        private KeyShare keyFor(Chunk chunk) {
            if (!chunk.auction().equals(auction)) {
                throw new IllegalArgumentException("a chunk of auction " + chunk.auction() + " is not of " + auction);
            }
            return key;
        }
    }

    record Confirmation(Fold fold, ShareProof proof) {}

    private final Self self;
    private final KeyShare key;
    private final Auction auction;

    Gate(Self self, KeyShare key, Auction auction) {
        this.self = self;
        this.key = key;
        this.auction = auction;
    }

    /** For an auction that this process has opened in full. It reads only the clock, so any thread may call it. */
    static Optional<Permit> afterOpening(Self self, KeyShare key, Digest auction, Tables.Finished finished) {
        return self.host().wallNs() >= finished.closeNs() ? Optional.of(new Permit(auction, key)) : Optional.empty();
    }

    /** Whether the validators may be giving shares, whatever this one's clock says. */
    boolean isSharing() {
        return auction.closeEntry().isPresent();
    }

    /** The clock counts as well as the log: 13 validators and one with a fast clock can write a close entry. */
    Optional<Permit> permit() {
        boolean due = self.active()
                && isSharing()
                && self.host().wallNs() >= auction.listing().closeNs();
        return due ? Optional.of(new Permit(auction.id(), key)) : Optional.empty();
    }
}
