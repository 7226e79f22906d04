package gavel.protocol.file;

import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.nio.file.Path;

/** One receipt, as a trader hands it to an auditor. It says nothing of the amount. */
public record ReceiptFile(Digest slot, Receipt receipt) implements Evidence {
    public static final FileFormat<ReceiptFile> FORMAT = new FileFormat<>("receipt", 1, ReceiptFile.class, false);

    @Override
    public void write(Path file) {
        FORMAT.write(file, this);
    }
}
