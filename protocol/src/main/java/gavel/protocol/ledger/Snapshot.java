package gavel.protocol.ledger;

import gavel.protocol.close.Cut;
import gavel.protocol.opening.Blind;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A whole ledger at a checkpoint, where no auction is between its close entry and its settlement. It is immutable. */
public record Snapshot(
        int version,
        long height,
        List<Account> accounts,
        List<OpenAuction> open,
        List<Ended> ended,
        OrderMemory.Image orders,
        Optional<Digest> predecessor,
        Optional<Digest> successor) {
    public static final int VERSION = 1;
    public static final int PAGE_BYTES = 4 << 20;

    public record ShardCut(int shard, Cut cut, boolean held) {}

    public record OpenAuction(
            Digest id,
            int number,
            long listedAt,
            Instruction.ListAuction terms,
            List<ShardCut> cuts,
            List<Blind> blinds) {}

    public Snapshot {
        if (version != VERSION) {
            throw new IllegalArgumentException("a snapshot of version " + version + ", not " + VERSION);
        }
    }

    /** Throws {@link MalformedException} unless these are the pages of a snapshot. */
    public static Snapshot of(List<byte[]> pages) {
        ByteBuffer whole =
                ByteBuffer.allocate(pages.stream().mapToInt(page -> page.length).sum());
        pages.forEach(whole::put);
        return Wire.decode(Snapshot.class, whole.flip());
    }

    /** Its encoding, in pieces that each fit a message. */
    public List<byte[]> pages() {
        byte[] whole = Wire.encode(this);
        return IntStream.iterate(0, at -> at < whole.length, at -> at + PAGE_BYTES)
                .mapToObj(at -> Arrays.copyOfRange(whole, at, Math.min(whole.length, at + PAGE_BYTES)))
                .toList();
    }
}
