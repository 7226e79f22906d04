package gavel.protocol.bid;

import gavel.crypto.group.Scalar;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Makes one auction's bids, withdrawals and sealed reserves. It does not look for mistakes in them. */
public record Sealer(Cluster cluster, Digest auction) {
    /** An account's key, with the shard that the account lives in. */
    public record Bidder(SigningKey key, int shard) {}

    /** A plain bid before it is sealed. With a change, it replaces one. */
    public record Draft(Bidder bidder, int lot, Money amount, Money deposit, Optional<Change> change) {
        @Override
        public String toString() {
            return "a bid on lot " + lot;
        }
    }

    /**
     * A whole new value of a line, before it is sealed.
     *
     * @param mark of its reference, or {@link Entries#NO_MARK}
     * @param amount empty in a withdrawal
     */
    public record Value(
            Bidder bidder, int lot, Line line, Revision revision, long mark, Optional<Money> amount, Money deposit) {
        public static Value bid(
                Bidder bidder, int lot, Line line, Revision revision, long mark, Money amount, Money deposit) {
            return new Value(bidder, lot, line, revision, mark, Optional.of(amount), deposit);
        }

        public static Value withdrawal(Bidder bidder, int lot, Line line, Revision revision, long mark) {
            return new Value(bidder, lot, line, revision, mark, Optional.empty(), Money.ZERO);
        }

        @Override
        public String toString() {
            return "a value of line " + line + " on lot " + lot;
        }
    }

    /**
     * Seals and signs each value, so that whoever has its key can {@link #readBack read it back}. Many cost far less each.
     * {@code random} must be secure.
     */
    public Entries seal(List<Value> values, RandomGenerator random) {
        return seal(values, false, random);
    }

    /** The same, but not even the key can read the amounts before the close. */
    public Entries sealWriteOnly(List<Value> values, RandomGenerator random) {
        return seal(values, true, random);
    }

    /**
     * Each entry's cents, exactly as validators will open them if its proof is valid. It is {@link Amounts#UNOPENABLE} for
     * a withdrawal, a plain or write-only bid, and another key's or auction's entry. Signatures are not checked here.
     */
    public long[] readBack(SigningKey key, Entries entries) {
        KeySecrets secrets = new KeySecrets(key, auction);
        int[] bids =
                IntStream.range(0, entries.count()).filter(entries::isSealed).toArray();
        List<Optional<byte[]>> messages = Tdh2.reopen(
                cluster.key(),
                Arrays.stream(bids).mapToObj(entries::ciphertext).toList(),
                Arrays.stream(bids)
                        .mapToObj(i -> secrets.randomness(entries.bytes(), i * Entries.SIZE))
                        .toList());
        long[] cents = new long[entries.count()];
        Arrays.fill(cents, Amounts.UNOPENABLE);
        for (int i = 0; i < bids.length; i++) {
            cents[bids[i]] = messages.get(i).map(Amounts::decode).orElse(Amounts.UNOPENABLE);
        }
        return cents;
    }

    /** Seals and signs plain bids, which are write-only. Many cost far less each. {@code random} must be secure. */
    public Entries bids(List<Draft> drafts, RandomGenerator random) {
        ByteBuffer out = ByteBuffer.allocate(drafts.size() * Entries.SIZE);
        List<Unsealed> bids = new ArrayList<>();
        for (Draft draft : drafts) {
            int at = bids.size() * Entries.SIZE;
            VerifyingKey key = draft.bidder().key().verifyingKey();
            out.position(at);
            draft.change()
                    .ifPresentOrElse(
                            change -> Entries.putHeader(
                                    out, false, draft.lot(), key, draft.deposit(), change.dated(), change.original()),
                            () -> Entries.putPlainHeader(out, draft.lot(), key, draft.deposit()));
            bids.add(new Unsealed(at, draft.bidder().shard(), draft.amount(), Scalar.random(random)));
        }
        putCiphertexts(out.array(), bids, random);
        return sign(out.array(), drafts.stream().map(Draft::bidder).toList());
    }

    /** Withdraws a plain bid, which is on {@code lot}, with its earlier replacements. */
    public Entries withdrawal(Bidder bidder, int lot, Change change) {
        ByteBuffer out = ByteBuffer.allocate(Entries.SIZE);
        Entries.putHeader(out, true, lot, bidder.key().verifyingKey(), Money.ZERO, change.dated(), change.original());
        return sign(out.array(), List.of(bidder));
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

    private Entries seal(List<Value> values, boolean writeOnly, RandomGenerator random) {
        ByteBuffer out = ByteBuffer.allocate(values.size() * Entries.SIZE);
        List<Unsealed> bids = new ArrayList<>();
        for (int i = 0; i < values.size(); i++) {
            Value value = values.get(i);
            int at = i * Entries.SIZE;
            Entries.putHeader(
                    out.position(at),
                    value.amount().isEmpty(),
                    value.lot(),
                    value.bidder().key().verifyingKey(),
                    value.deposit(),
                    value.revision(),
                    new Digest(value.line().high(), value.line().low(), 0, value.mark()));
            KeySecrets secrets = new KeySecrets(value.bidder().key(), auction);
            byte[] fresh = new byte[Digest.SIZE];
            random.nextBytes(fresh);
            out.putLong(
                    at + Entries.SALT_AT,
                    secrets.salt(out.array(), at, value.amount().orElse(Money.ZERO), fresh));
            if (value.amount().isPresent()) {
                Scalar r = writeOnly ? Scalar.random(random) : secrets.randomness(out.array(), at);
                bids.add(new Unsealed(at, value.bidder().shard(), value.amount().get(), r));
            }
        }
        putCiphertexts(out.array(), bids, random);
        return sign(out.array(), values.stream().map(Value::bidder).toList());
    }

    /** A bid whose header has been written at this offset. */
    private record Unsealed(int at, int shard, Money amount, Scalar r) {}

    private void putCiphertexts(byte[] bytes, List<Unsealed> bids, RandomGenerator random) {
        ByteBuffer out = ByteBuffer.wrap(bytes);
        List<Ciphertext> sealed = Tdh2.seal(
                cluster.key(),
                bids.stream().map(bid -> Amounts.encode(bid.amount())).toList(),
                bids.stream().map(Unsealed::r).toList(),
                (i, u, body) -> {
                    Unsealed bid = bids.get(i);
                    out.put(bid.at() + Entries.U_AT, u.bytes()).put(bid.at() + Entries.BODY_AT, body);
                    return Labels.bid(Entries.slot(auction, bid.shard(), bytes, bid.at()));
                },
                random);
        for (int i = 0; i < sealed.size(); i++) {
            out.put(bids.get(i).at() + Entries.PROOF_AT, sealed.get(i).proof().bytes());
        }
    }
}
