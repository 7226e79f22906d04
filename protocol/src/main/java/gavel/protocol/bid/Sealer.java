package gavel.protocol.bid;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Proof;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Makes one auction's bids, withdrawals and sealed reserves. It does not look for mistakes in them. */
public record Sealer(Cluster cluster, Digest auction) {
    /** An account's key, with the shard that the account lives in. */
    public record Bidder(SigningKey key, int shard) {}

    /** A bid before it is sealed. With a change, it is a replacement. */
    public record Draft(Bidder bidder, int lot, Money amount, Money deposit, Optional<Change> change) {
        @Override
        public String toString() {
            return "a bid on lot " + lot;
        }
    }

    /** Seals and signs, which costs far less for each bid when there are many. {@code random} must be secure. */
    public Entries bids(List<Draft> drafts, RandomGenerator random) {
        ByteBuffer out = ByteBuffer.allocate(drafts.size() * Entries.SIZE);
        for (int i = 0; i < drafts.size(); i++) {
            Draft draft = drafts.get(i);
            out.position(i * Entries.SIZE);
            Entries.putHeader(
                    out, false, draft.lot(), draft.bidder().key().verifyingKey(), draft.deposit(), draft.change());
        }
        List<Ciphertext> sealed = Tdh2.seal(
                cluster.key(),
                drafts.stream().map(draft -> Amounts.encode(draft.amount())).toList(),
                (i, u, body) -> {
                    int at = i * Entries.SIZE;
                    out.put(at + Entries.U_AT, u.bytes()).put(at + Entries.BODY_AT, body);
                    return Labels.bid(
                            Entries.slot(auction, drafts.get(i).bidder().shard(), out.array(), at));
                },
                random);
        for (int i = 0; i < sealed.size(); i++) {
            Proof proof = sealed.get(i).proof();
            out.put(i * Entries.SIZE + Entries.PROOF_AT, proof.bytes());
        }
        return sign(out.array(), drafts.stream().map(Draft::bidder).toList());
    }

    /** Withdraws a bid, which is on {@code lot}, with its earlier replacements. */
    public Entries withdrawal(Bidder bidder, int lot, Change change) {
        ByteBuffer out = ByteBuffer.allocate(Entries.SIZE);
        Entries.putHeader(out, true, lot, bidder.key().verifyingKey(), Money.ZERO, Optional.of(change));
        return sign(out.array(), List.of(bidder));
    }

    /**
     * Overrides a bid's earlier changes, and lets it stand as it was sealed in {@code slot}, with that rank.
     *
     * @param deposit that slot's
     * @param change must be dated
     */
    public Entries affirmation(Bidder bidder, int lot, Digest slot, Money deposit, Change change) {
        ByteBuffer out = ByteBuffer.allocate(Entries.SIZE);
        Entries.putHeader(out, true, lot, bidder.key().verifyingKey(), deposit, Optional.of(change));
        return sign(out.put(slot.bytes()).array(), List.of(bidder));
    }

    /** Seals one reserve for each lot, in the listing's order. */
    public List<Ciphertext> reserves(List<Money> reserves, RandomGenerator random) {
        List<byte[]> plaintexts = reserves.stream().map(Amounts::encode).toList();
        return Tdh2.seal(cluster.key(), plaintexts, (lot, _, _) -> Labels.reserve(auction, lot), random);
    }

    /** Writes each bidder's signature into its otherwise complete entry in {@code bytes}. */
    public Entries sign(byte[] bytes, List<Bidder> bidders) {
        List<Digest> signed = new ArrayList<>();
        for (int i = 0; i < bidders.size(); i++) {
            int at = i * Entries.SIZE;
            signed.add(Entries.signed(Entries.slot(auction, bidders.get(i).shard(), bytes, at), bytes, at));
        }
        List<Signature> signatures =
                SigningKey.signAll(bidders.stream().map(Bidder::key).toList(), signed);
        for (int i = 0; i < bidders.size(); i++) {
            ByteBuffer.wrap(bytes)
                    .put(
                            i * Entries.SIZE + Entries.SIGNATURE_AT,
                            signatures.get(i).bytes());
        }
        return new Entries(bytes);
    }
}
