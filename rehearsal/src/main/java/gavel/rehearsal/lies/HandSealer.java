package gavel.rehearsal.lies;

import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Labels;
import gavel.protocol.bid.Sealer;
import gavel.protocol.bid.Sealer.Bidder;
import gavel.protocol.legacy.OldLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes well-signed entries that the client library never would. Each starts from the header of a true one. */
public record HandSealer(Sealer sealer, Bidder bidder, RandomGenerator random) {

    /** With a valid proof, and a body that does not decrypt. */
    public Entries unopenable(Entries bid) {
        byte[] noise = new byte[Content.SIZE];
        random.nextBytes(noise);
        return seal(header(bid), noise);
    }

    /** With a valid proof, and an amount whose last zero is missing. */
    public Entries withoutZeros(Entries bid, long cents) {
        byte[] plaintext = new Content(cents, 0).encode();
        plaintext[Content.SIZE - 1] = 1;
        return seal(header(bid), plaintext);
    }

    /** With a ciphertext that was sealed for something else. */
    public Entries copying(Entries bid, Ciphertext copied) {
        byte[] bytes = header(bid);
        ByteBuffer.wrap(bytes)
                .put(Entries.U_AT, copied.u().bytes())
                .put(Entries.BODY_AT, copied.body())
                .put(Entries.PROOF_AT, copied.proof().bytes());
        return sign(bytes);
    }

    /** A bid on the same lot as a release before 4.0.0 laid it out. No validator looks as far as its ciphertext. */
    public Entries inOldLayout(Entries bid) {
        ByteBuffer out = ByteBuffer.allocate(OldLayout.SIZE)
                .put(new byte[] {1, 1})
                .putInt(bid.lot(0))
                .put(bidder.key().verifyingKey().bytes())
                .putLong(OldLayout.U_AT, random.nextLong());
        return sign(out.array());
    }

    /** An entry's worth of bytes, all zero after the header. */
    private static byte[] header(Entries entry) {
        return Arrays.copyOf(Arrays.copyOf(entry.bytes(), Entries.U_AT), Entries.SIZE);
    }

    private Entries seal(byte[] bytes, byte[] plaintext) {
        Tdh2.Masker masker = (_, u, k) -> {
            int startOfU = ByteBuffer.wrap(bytes).put(Entries.U_AT, u.bytes()).getInt(Entries.U_AT);
            return new Entries(bytes).bidKey(sealer.auction(), 0, k).mask(startOfU, plaintext);
        };
        Tdh2.Labeller labeller = (_, _, body) -> {
            ByteBuffer.wrap(bytes).put(Entries.BODY_AT, body);
            return Labels.bid(new Entries(bytes).slot(sealer.auction(), bidder.shard(), 0));
        };
        Ciphertext sealed = Tdh2.seal(sealer.cluster().key(), List.of(Scalar.random(random)), masker, labeller, random)
                .getFirst();
        ByteBuffer.wrap(bytes).put(Entries.PROOF_AT, sealed.proof().bytes());
        return sign(bytes);
    }

    private Entries sign(byte[] bytes) {
        return sealer.sign(bytes, List.of(bidder));
    }
}
