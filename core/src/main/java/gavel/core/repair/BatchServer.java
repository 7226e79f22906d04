package gavel.core.repair;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.lane.LaneStore;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.StoredBatch;
import java.util.List;

/** Serves stored batches to peers that missed them, of any auction, and during this process's own recovery too. */
public final class BatchServer {
    private static final int REPLY_BYTES = 512 << 10;
    private static final int JOBS_PER_PEER = 32;

    private final Self self;
    private final int[] jobs;

    public BatchServer(Self self) {
        this.self = self;
        this.jobs = new int[self.cluster().size() + 1];
    }

    public void onFetch(int sender, LaneMessage.Fetch fetch) {
        if (jobs[sender] == JOBS_PER_PEER) {
            return;
        }
        jobs[sender]++;
        LaneStore disk = new LaneStore(self.store(), fetch.auction());
        self.host().work(Host.Priority.NORMAL, () -> read(disk, fetch), batches -> {
            jobs[sender]--;
            self.send(sender, new LaneMessage.Batches(fetch.auction(), fetch.batch(), batches));
        });
    }

    private static List<StoredBatch> read(LaneStore disk, LaneMessage.Fetch fetch) {
        List<StoredBatch> batches = disk.descend(fetch.batch(), fetch.lowest(), REPLY_BYTES);
        return batches.isEmpty() ? disk.spare(fetch.batch()).stream().toList() : batches;
    }
}
