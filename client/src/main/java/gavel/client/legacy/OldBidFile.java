package gavel.client.legacy;

import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MalformedException;
import gavel.wire.MerkleTree;
import gavel.wire.Tag;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** One of the numbered files in which releases 1.2.0 to 3.0.0 kept a trader's bids. The records are public for their encoding. */
public record OldBidFile(int version, Digest checksum, byte[] content) {
    private static final int LAST_VERSION = 3;
    private static final Domain CHECKSUM = new Domain("bid-store");

    public record Content(List<Sealed> sealed, List<CertifiedHeader> certificates, List<Note> notes) {}

    public record Sealed(Digest slot, Entries entry, Wish wish) {}

    public record Wish(String lot, Money amount, Optional<Money> deposit, String reference, Optional<Long> row) {}

    /** Those that served only for sending are passed over. */
    public sealed interface Note {}

    @Tag(1)
    public record Received(Digest slot, int certificate, MerkleTree.Path path) implements Note {}

    @Tag(2)
    public record Refused(Digest slot, Reason reason) implements Note {}

    @Tag(3)
    public record Revealed(Digest slot, RevealedRow row, Optional<ProvedRow> proof) implements Note {}

    @Tag(4)
    public record Excluded(Digest slot) implements Note {}

    /** Its refusal no longer says anything. */
    @Tag(5)
    public record Resent(Digest slot) implements Note {}

    @Tag(6)
    public record Found(Digest slot, Entries entry, String lot) implements Note {}

    @Tag(7)
    public record Given(Digest slot, long atNs) implements Note {}

    @Tag(8)
    public record Checked(Digest slot) implements Note {}

    @Tag(9)
    public record Held(Digest slot, boolean forced) implements Note {}

    @Tag(10)
    public record Complete(Digest slot) implements Note {}

    @Tag(12)
    public record TurnedAway(Digest slot, Reason reason) implements Note {}

    @Tag(13)
    public record Skew(Digest slot, long aheadNs) implements Note {}

    static Content read(Path path) {
        try {
            OldBidFile file = Wire.decode(OldBidFile.class, Files.readAllBytes(path));
            if (file.version < 1
                    || file.version > LAST_VERSION
                    || !CHECKSUM.hashRaw(file.content, 0, file.content.length).equals(file.checksum)) {
                throw new MalformedException("its version or checksum is wrong");
            }
            return Wire.decode(Content.class, file.content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (MalformedException e) {
            throw new MalformedException(path + " is damaged: " + e.getMessage(), e);
        }
    }
}
