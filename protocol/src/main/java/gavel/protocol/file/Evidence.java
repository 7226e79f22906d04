package gavel.protocol.file;

import gavel.wire.Digest;
import java.nio.file.Path;

/** What a trader hands to an auditor to show that an entry must count. */
public sealed interface Evidence permits ReceiptFile, RowProofFile {
    Digest slot();

    static Evidence read(Path file) {
        return RowProofFile.FORMAT.matches(file) ? RowProofFile.FORMAT.read(file) : ReceiptFile.FORMAT.read(file);
    }

    default void write(Path file) {
        switch (this) {
            case ReceiptFile receipt -> ReceiptFile.FORMAT.write(file, receipt);
            case RowProofFile proof -> RowProofFile.FORMAT.write(file, proof);
        }
    }
}
