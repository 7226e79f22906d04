package gavel.protocol.file;

import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One receipt, as a trader hands it to an auditor. It says nothing of the amount.
 *
 * @param member if the receipt is a book's commit's, the slot of the bid in that book which is asked about
 * @param dropped or else the slot of the earlier bid which that book withdrew, by leaving it out
 */
public record ReceiptFile(Digest slot, Receipt receipt, Optional<Digest> member, Optional<Digest> dropped)
        implements Evidence {
    public static final FileFormat<ReceiptFile> FORMAT = new FileFormat<>("receipt", 1, ReceiptFile.class, false);

    public ReceiptFile(Digest slot, Receipt receipt) {
        this(slot, receipt, Optional.empty(), Optional.empty());
    }

    /** The same as evidence for this entry, which may be a member of the set that it commits. */
    public ReceiptFile about(Digest entry) {
        return new ReceiptFile(slot, receipt, Optional.of(entry).filter(_ -> !entry.equals(slot)), Optional.empty());
    }

    /** The same as evidence that the book which it commits has withdrawn this bid. */
    public ReceiptFile dropping(Digest bid) {
        return new ReceiptFile(slot, receipt, Optional.empty(), Optional.of(bid));
    }

    @Override
    public Digest subject() {
        return member.or(() -> dropped).orElse(slot);
    }

    @Override
    public void write(Path file) {
        FORMAT.write(file, this);
    }
}
