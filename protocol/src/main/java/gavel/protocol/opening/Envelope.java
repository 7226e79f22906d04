package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Labels;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.Optional;

/** A bid or a reserve, where it lies. */
public sealed interface Envelope {
    Ciphertext ciphertext();

    /** The label that its proof must hold for. */
    Digest label();

    Content open(Element k);

    /** Its key, if it has a link to follow with that. */
    default Optional<BidKey> linkKey(Element k) {
        return Optional.empty();
    }

    /** Empty for a withdrawal, and for a bid with a bad signature, which stays sealed. */
    static Optional<Envelope> bid(Digest auction, int shard, Entries entries, int index, BitSet wellSigned) {
        return wellSigned.get(index) && entries.isSealed(index)
                ? Optional.of(new Bid(auction, shard, entries, index))
                : Optional.empty();
    }

    static Optional<Envelope> reserve(Digest auction, int lot, Ciphertext reserve) {
        return reserve.body().length == Amounts.SIZE
                ? Optional.of(new Reserve(auction, lot, reserve))
                : Optional.empty();
    }

    record Bid(Digest auction, int shard, Entries entries, int index) implements Envelope {
        @Override
        public Ciphertext ciphertext() {
            return entries.ciphertext(index);
        }

        @Override
        public Digest label() {
            return Labels.bid(entries.slot(auction, shard, index));
        }

        @Override
        public Content open(Element k) {
            return entries.open(auction, index, k);
        }

        @Override
        public Optional<BidKey> linkKey(Element k) {
            return entries.hasLink(index) ? Optional.of(entries.bidKey(auction, index, k)) : Optional.empty();
        }
    }

    record Reserve(Digest auction, int lot, Ciphertext ciphertext) implements Envelope {
        @Override
        public Digest label() {
            return Labels.reserve(auction, lot);
        }

        @Override
        public Content open(Element k) {
            return new Content(Amounts.open(ciphertext, k), 0);
        }
    }
}
