package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import gavel.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A piece of what a quorum of one shard says in a pass of the {@link Clearing}: the first shard's decision, or another's report
 * for itself and those below it. The whole may be larger than a message, so each piece proves itself.
 */
@Tag(4)
public record CertifiedPart(Whole whole, Certificate certificate, int number, byte[] bytes) implements Certified {
    /** Pieces grow past {@link #USUAL_BYTES} rather than become more. A message's worth in each would be 80 million bids. */
    public static final int MAX_COUNT = 32;

    private static final int USUAL_BYTES = 256 << 10;
    private static final Domain PART = new Domain("clearing-part");
    private static final Domain STATEMENT = new Domain("clearing");

    /** What the quorum signs. */
    public record Whole(Digest auction, Clearing.Pass pass, int shard, List<Digest> parts) {
        public Digest statement() {
            return STATEMENT.hash(this);
        }
    }

    /** The pieces, before they have a certificate. */
    public record Draft(Whole whole, List<byte[]> parts) {
        public static Draft of(Digest auction, Clearing.Pass pass, int shard, PerLot said) {
            byte[] all = Wire.encode(said);
            int size = Math.max(USUAL_BYTES, Math.ceilDiv(all.length, MAX_COUNT));
            List<byte[]> parts = IntStream.iterate(0, at -> at < all.length, at -> at + size)
                    .mapToObj(at -> Arrays.copyOfRange(all, at, Math.min(all.length, at + size)))
                    .toList();
            return new Draft(
                    new Whole(
                            auction,
                            pass,
                            shard,
                            parts.stream().map(CertifiedPart::digest).toList()),
                    parts);
        }

        public List<CertifiedPart> certify(Certificate certificate) {
            return IntStream.range(0, parts.size())
                    .mapToObj(number -> new CertifiedPart(whole, certificate, number, parts.get(number)))
                    .toList();
        }
    }

    /** Takes all of one whole's parts, verified and in order */
    public static PerLot join(List<CertifiedPart> parts) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        parts.forEach(part -> all.writeBytes(part.bytes));
        return Wire.decode(PerLot.class, all.toByteArray());
    }

    @Override
    public Digest auction() {
        return whole.auction();
    }

    @Override
    public boolean verify(Cluster cluster) {
        return number >= 0
                && number < whole.parts().size()
                && digest(bytes).equals(whole.parts().get(number))
                && Checks.certifies(cluster, whole.shard(), whole.statement(), certificate);
    }

    private static Digest digest(byte[] part) {
        return PART.hashRaw(part, 0, part.length);
    }
}
