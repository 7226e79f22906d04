package gavel.protocol.file;

import gavel.protocol.tally.ProvedRow;
import gavel.wire.Digest;
import java.nio.file.Path;

/** The proof of an entry's row in the result, which serves in place of a lost receipt. It shows the amount, even in a confidential auction. */
public record RowProofFile(Digest slot, ProvedRow proof) implements Evidence {
    public static final FileFormat<RowProofFile> FORMAT = new FileFormat<>("row-proof", 1, RowProofFile.class, true);

    @Override
    public void write(Path file) {
        FORMAT.write(file, this);
    }
}
