package gavel.rehearsal.lies;

import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Labels;
import gavel.protocol.bid.Sealer;
import gavel.protocol.bid.Sealer.Bidder;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes well-signed entries that the client library never would. Each starts from the header of a true one. */
public record HandSealer(Sealer sealer, Bidder bidder, RandomGenerator random) {
    private static final byte COUNTED_FORMAT = 2;

    /** With a valid proof, and a body that does not decrypt. */
    public Entries unopenable(Entries bid) {
        byte[] noise = new byte[Amounts.SIZE];
        random.nextBytes(noise);
        return seal(header(bid), noise);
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

    /** A replacement as releases before 4.0.0 took them: with a count for its revision, or with none if that is 0. */
    public Entries undatedChange(Entries plainBid, Digest original, int count, Money amount) {
        byte[] bytes = header(plainBid);
        original.write(bytes, Entries.LINE_AT);
        if (count > 0) {
            ByteBuffer.wrap(bytes).put(0, COUNTED_FORMAT).putChar(Entries.LOT_AT, (char) count);
        }
        return seal(bytes, Amounts.encode(amount));
    }

    /** What those releases sent for an unchanged price: a dated withdrawal with a slot in place of a ciphertext. */
    public Entries affirmation(Entries withdrawal, Digest affirmed) {
        byte[] bytes = header(withdrawal);
        affirmed.write(bytes, Entries.U_AT);
        return sign(bytes);
    }

    /** An entry's worth of bytes, all zero after the header. */
    private static byte[] header(Entries entry) {
        return Arrays.copyOf(Arrays.copyOf(entry.bytes(), Entries.U_AT), Entries.SIZE);
    }

    private Entries seal(byte[] bytes, byte[] plaintext) {
        Tdh2.Labeller labeller = (_, u, body) -> {
            ByteBuffer.wrap(bytes).put(Entries.U_AT, u.bytes()).put(Entries.BODY_AT, body);
            return Labels.bid(new Entries(bytes).slot(sealer.auction(), bidder.shard(), 0));
        };
        Ciphertext sealed = Tdh2.seal(sealer.cluster().key(), List.of(plaintext), labeller, random)
                .getFirst();
        ByteBuffer.wrap(bytes).put(Entries.PROOF_AT, sealed.proof().bytes());
        return sign(bytes);
    }

    private Entries sign(byte[] bytes) {
        return sealer.sign(bytes, List.of(bidder));
    }
}
