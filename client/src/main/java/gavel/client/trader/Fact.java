package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/** One thing that a {@link Journal} keeps. It is public only for its encoding. A new kind needs a new version there. */
public sealed interface Fact {
    /** What one write holds. */
    record Batch(List<Fact> facts) {}

    /** An entry that this folder sealed, but never a commit. The outbox has nothing else. */
    @Tag(1)
    record Sealed(Entries entry, String lot, Optional<Ask> amount, String reference, Origin origin) implements Fact {}

    /**
     * An entry that validators showed. If the folder lacked a key to read its amount, it may get that later.
     *
     * @param linked the key in its link, if it has one and could be read
     */
    @Tag(2)
    record Found(
            Entries entry,
            String lot,
            Optional<Ask> amount,
            @Added Optional<BidKey> linked,
            boolean lackedKey) implements Fact {
        Found(Entries entry, String lot, Optional<Ask> amount, boolean lackedKey) {
            this(entry, lot, amount, Optional.empty(), lackedKey);
        }
    }

    /** Receipts from one batch, which share its certificate. */
    @Tag(3)
    record Receipts(CertifiedHeader certificate, List<Leaf> leaves) implements Fact {}

    record Leaf(Digest slot, MerkleTree.Path path) {}

    /** It never counts if the reason is final. */
    @Tag(4)
    record TurnedAway(Digest slot, Reason reason) implements Fact {}

    /** The proof is kept only where it has to serve as the receipt. */
    @Tag(5)
    record Revealed(Digest slot, RevealedRow row, Optional<ProvedRow> proof) implements Fact {}

    @Tag(6)
    record Excluded(Digest slot) implements Fact {}

    @Tag(7)
    record Listed(Listing listing) implements Fact {}

    /**
     * A quorum was read at this time of the validators'.
     *
     * @param at when that time had passed
     * @param voided the keys whose entries are out of the listing
     * @param partial present if it asked for less than all that stands
     * @param unshown how many entries the folder lacks, if the listing is from before lines
     */
    @Tag(8)
    record Read(
            long timeNs,
            Moment at,
            List<VerifyingKey> voided,
            boolean hasLines,
            @Added Optional<Boolean> partial,
            int unshown)
            implements Fact {
        TimeBounds time() {
            return new TimeBounds(at, timeNs, timeNs);
        }
    }

    /** A quorum was read after the listing's end. The count shows if the folder has lost an entry since. */
    @Tag(9)
    record Complete(int entries) implements Fact {}

    /** An auction, with its position among the cluster's. */
    @Tag(10)
    record Heard(int position, AuctionInfo auction) implements Fact {}

    /** The account's flat deposit, and the auctions that it may bid in. */
    @Tag(11)
    record Admitted(Optional<Money> deposit, List<AccountInfo.Admission> admissions) implements Fact {
        Optional<AccountInfo.Admission> to(Digest auction) {
            return admissions.stream()
                    .filter(it -> it.auction().equals(auction))
                    .findFirst();
        }
    }

    /**
     * What a {@link Shortcut} keeps of the members that it leaves out.
     *
     * @param revision of the book that swept them
     * @param slots the prefixes of all that were known
     */
    @Tag(12)
    record Past(Position outbox, Position cache, long revision, byte[] slots, byte[] said, List<Tie> ties)
            implements Fact {}

    /** The end of a journal's frame. Its checksum shows if another file has taken that one's place. */
    record Position(long end, byte[] checksum) {}

    /** The rank that a member has in a tie, where that is an earlier entry's. */
    record Tie(Digest slot, Rank rank) {}
}
