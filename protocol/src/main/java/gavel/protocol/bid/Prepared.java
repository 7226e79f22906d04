package gavel.protocol.bid;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * An entry that is sealed, and whose link can still be chosen. That happens once, when it is first {@link Linker#link
 * linked} or {@link #signed signed}. It has no signature before then, so one slot never gets two links. Safe for any thread.
 */
public final class Prepared {
    /** Enough to share the fixed cost of signing, and few enough that a burst uses every core. */
    private static final int SIGNED_TOGETHER = 256;

    final Digest auction;
    final Sealer.Bidder bidder;
    final boolean writeOnly;

    /** Empty in a withdrawal. */
    final Optional<BidKey> key;

    private final byte[] bytes;
    private final Digest slot;
    private boolean linkIsFixed;
    private boolean signed;

    Prepared(Digest auction, Sealer.Bidder bidder, boolean writeOnly, Optional<BidKey> key, byte[] bytes) {
        this.auction = auction;
        this.bidder = bidder;
        this.writeOnly = writeOnly;
        this.key = key;
        this.bytes = bytes;
        this.slot = Entries.slot(auction, bidder.shard(), bytes, 0);
    }

    /** The entries with the links that they have by now. Every later call gives the same bytes. Many cost far less each. */
    public static Entries signed(List<Prepared> entries) {
        entries.stream()
                .filter(entry -> !entry.isSigned())
                .gather(Gatherers.windowFixed(SIGNED_TOGETHER))
                .toList()
                .parallelStream()
                .forEach(Prepared::signTogether);
        ByteBuffer all = ByteBuffer.allocate(entries.size() * Entries.SIZE);
        entries.forEach(entry -> all.put(entry.bytes));
        return new Entries(all.array());
    }

    private static void signTogether(List<Prepared> unsigned) {
        unsigned.forEach(entry -> entry.fixLink(Optional::empty));
        List<Signature> signatures = SigningKey.signAll(
                unsigned.stream().map(entry -> entry.bidder.key()).toList(),
                unsigned.stream()
                        .map(entry -> Entries.signed(entry.slot, entry.bytes, 0))
                        .toList());
        for (int i = 0; i < unsigned.size(); i++) {
            unsigned.get(i).sign(signatures.get(i));
        }
    }

    public Digest slot() {
        return slot;
    }

    public Ciphertext ciphertext() {
        return new Entries(Arrays.copyOf(Arrays.copyOf(bytes, Entries.LINK_AT), Entries.SIZE)).ciphertext(0);
    }

    synchronized void fixLink(Supplier<Optional<Link>> choice) {
        if (!linkIsFixed) {
            linkIsFixed = true;
            choice.get().ifPresent(link -> link.write(bytes, 0));
        }
    }

    private synchronized boolean isSigned() {
        return signed;
    }

    private synchronized void sign(Signature signature) {
        ByteBuffer.wrap(bytes).put(Entries.SIGNATURE_AT, signature.bytes());
        signed = true;
    }

    @Override
    public String toString() {
        return "the entry for slot " + slot;
    }
}
