package gavel.core.lane;

import gavel.core.Self;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.Tip;
import gavel.protocol.quorum.Vote;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each lane's last batch its receipts. The close stopped the round that would have, but the logged cut says as much
 * as that round: the batch will be revealed. So each process votes for an empty header after it, which follows from the
 * cut alone. No batch matches that header, so the vote can bring no entry in, and it needs no disk.
 */
final class CutVotes {
    private CutVotes() {}

    /** The header whose certificate is the receipt for {@code last}, if the cut ends on it with this stamp. */
    static BatchHeader after(BatchHeader last, long stampNs) {
        return new BatchHeader(
                last.auction(),
                last.shard(),
                last.lane(),
                last.number() + 1,
                last.end(),
                0,
                Entries.NONE.tree().root(),
                new BatchHeader.Link(last.digest(), last.root(), stampNs));
    }

    /** Votes once. An owner that gets too few leaves its clients to find their bids in the result. */
    static void send(Self self, Replica replica, Cut logged, long timeNs) {
        List<BatchHeader> headers = new ArrayList<>();
        for (Tip tip : logged.tips()) {
            replica.lane(tip.lane())
                    .header(tip.number(), tip.digest())
                    .filter(last -> last.count() > 0)
                    .ifPresent(last -> headers.add(after(last, tip.stampNs())));
        }
        if (headers.isEmpty() || !self.active()) {
            return;
        }
        List<Vote> votes = self.votes(headers.stream().map(BatchHeader::digest).toList(), timeNs);
        for (int i = 0; i < votes.size(); i++) {
            BatchHeader header = headers.get(i);
            self.send(
                    header.lane().owner(), new LaneMessage.VotedOnCut(header.auction(), header.digest(), votes.get(i)));
        }
    }
}
