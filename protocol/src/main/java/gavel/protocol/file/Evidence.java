package gavel.protocol.file;

import gavel.wire.Digest;
import java.nio.file.Path;

/** What a trader hands to an auditor to show that an entry must count. Sealed, it would gain a field in JSON. */
public interface Evidence {
    Digest slot();

    /** The entry that is asked about. A book's receipt is of its commit's slot, and speaks for another. */
    default Digest subject() {
        return slot();
    }

    static Evidence read(Path file) {
        return RowProofFile.FORMAT.matches(file) ? RowProofFile.FORMAT.read(file) : ReceiptFile.FORMAT.read(file);
    }

    void write(Path file);
}
