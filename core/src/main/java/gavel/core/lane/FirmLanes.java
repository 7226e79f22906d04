package gavel.core.lane;

import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.table.EntryTable;
import java.util.List;

/** What the opening and the tally see of one auction's lanes: the batches that are certain to be in the cut. */
public interface FirmLanes {
    /** It has every batch that {@link #firm} shows. Another thread may be adding more, so search it only once it is closed. */
    EntryTable table();

    /** Every lane known so far, in order. Some may end with no firm batch. */
    List<LaneId> lanes();

    /**
     * The lane's batches from number 1 on that a certified header records or the logged cut has, and are held here with
     * their signatures checked. The list only grows, but any stamp in it may change when the lane becomes {@link
     * #complete(LaneId)}. It becomes a later one only in the rare case that the cut loses a record. It is a live view, so copy what a job needs.
     */
    List<CheckedBatch> firm(LaneId lane);

    /** Whether this shard's cut is in the log and {@link #firm} has all that it holds of this lane. */
    boolean complete(LaneId lane);

    /** Whether this shard's cut is in the log and every lane is complete. */
    boolean complete();

    /** The certified entries that are not checked and filed yet. After a start that is nearly all. */
    default int behind() {
        return 0;
    }
}
