package gavel.core.lane;

import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Who has found every signature good, up to which firm batch of each lane. The word of 2q - n validators includes an
 * honest one's and stands in for a check. So a process that is catching up checks next to none, and in a rush each lane
 * is left to 2q - n validators. A lane with a bad signature gets no further word, and everyone checks the rest of it.
 *
 * <p>A process stores its own word, since after a restart of all there would be nobody left to vouch.
 */
public final class Vouchers {

    private final class Word {
        /** By validator. This one's own counts what it has checked and what it has taken on others' word. */
        final int[] heights = new int[self.cluster().size() + 1];

        /** This validator's own word in an earlier boot. */
        int stored;

        int trusted;
        int awaited;
        long awaitedSinceNs;
        long distrustedUntilNs = nowNs();

        int own() {
            return Math.max(stored, heights[self.validator()]);
        }
    }

    private final Self self;
    private final Replica replica;
    private final LaneStore disk;
    private final Map<LaneId, Word> words = new TreeMap<>();
    private int untoldEntries;
    private int unstoredEntries;
    private long toldNs;
    private long periodNs = Long.MAX_VALUE;
    private long askedNs;

    public Vouchers(Self self, Replica replica) {
        this.self = self;
        this.replica = replica;
        this.toldNs = nowNs() - Timer.VOUCH_RUSH.ns();
        this.askedNs = nowNs() - Timer.VOUCH_ASK_AGAIN.ns();
        this.disk = new LaneStore(self.store(), replica.auction());
        disk.wellSigned().forEach(found -> of(found.lane()).stored = found.number());
    }

    public void onVouch(int sender, LaneMessage.Vouch vouch) {
        for (LaneMessage.Height height : vouch.heights()) {
            if (sender != self.validator() && replica.find(height.lane()).isPresent()) {
                Word word = of(height.lane());
                word.heights[sender] = Math.max(word.heights[sender], height.number());
                int[] sorted = word.heights.clone();
                Arrays.sort(sorted);
                word.trusted = sorted[sorted.length - self.cluster().overlap()];
            }
        }
        if (vouch.behind() && sender != self.validator()) {
            self.send(sender, message(false));
        }
    }

    /** Whether this firm batch needs no check. */
    boolean cover(LaneId lane, int number) {
        return number <= Math.max(of(lane).trusted, of(lane).stored);
    }

    /** Whether this firm batch, the lane's first that is not yet being checked, is better left to others for now. */
    boolean await(LaneId lane, int number) {
        Word word = of(lane);
        long nowNs = nowNs();
        if (Math.max(periodNs, nowNs - toldNs) > Timer.VOUCH_RUSH.ns()
                || nowNs < word.distrustedUntilNs
                || isChecker(lane)) {
            return false;
        }
        // The clock runs until all that was firm at its start is covered, so slow checkers cannot fall far behind.
        if (number > word.awaited) {
            word.awaited = Math.max(number, replica.lane(lane).firmHeight());
            word.awaitedSinceNs = nowNs;
        }
        // One more checker takes the place of one that is late. If all stepped in at once, a slow shard would have
        // thrice the work.
        if (nowNs - word.awaitedSinceNs > Timer.VOUCH_WAIT.ns() * (1 + turn(lane)) / 2) {
            word.distrustedUntilNs = nowNs + Timer.VOUCH_DISTRUST.ns();
            return false;
        }
        self.host().mark(Mark.AWAITED_WORD);
        return true;
    }

    /** Takes each lane's batches in order. */
    void add(CheckedBatch checked) {
        BatchHeader header = checked.batch().header();
        int[] heights = of(header.lane()).heights;
        if (heights[self.validator()] == header.number() - 1 && checked.allWellSigned()) {
            heights[self.validator()]++;
            untoldEntries += checked.batch().header().count();
            unstoredEntries += checked.batch().header().count();
        }
        if (unstoredEntries >= self.host().threshold(Threshold.WORTH_VOUCHING)) {
            unstoredEntries = 0;
            disk.put(new LaneStore.Findings(words.entrySet().stream()
                    .map(lane -> new LaneStore.WellSigned(
                            lane.getKey(), lane.getValue().own()))
                    .toList()));
        }
    }

    /** Gives the peers this process's word, if there is enough news. */
    public void tell() {
        long nowNs = nowNs();
        if (untoldEntries >= self.host().threshold(Threshold.WORTH_VOUCHING)
                && nowNs - toldNs >= Timer.VOUCH_PERIOD.ns()) {
            untoldEntries = 0;
            periodNs = nowNs - toldNs;
            toldNs = nowNs;
            self.host().mark(Mark.GAVE_WORD);
            self.broadcast(message(false));
        }
    }

    /** Asks for the peers' word, unless it has just done so. */
    void ask() {
        if (nowNs() - askedNs >= Timer.VOUCH_ASK_AGAIN.ns()) {
            askedNs = nowNs();
            self.host().mark(Mark.ASKED_FOR_WORD);
            self.broadcast(message(true));
        }
    }

    boolean isChecker(LaneId lane) {
        return turn(lane) == 0;
    }

    /**
     * The checkers, whose turn is 0, are the lane's owner and those after it, passing over the silent. The rest stand in for them
     * in the same order, from 1.
     */
    int turn(LaneId lane) {
        int ahead = 0;
        for (int other = lane.owner();
                other != self.validator();
                other = other % self.cluster().size() + 1) {
            ahead += self.liveness().voting(other) ? 1 : 0;
        }
        return Math.max(0, ahead + 1 - self.cluster().overlap());
    }

    private LaneMessage.Vouch message(boolean behind) {
        List<LaneMessage.Height> heights = words.entrySet().stream()
                .map(lane ->
                        new LaneMessage.Height(lane.getKey(), lane.getValue().own()))
                .toList();
        return new LaneMessage.Vouch(replica.auction(), heights, behind);
    }

    private Word of(LaneId lane) {
        return words.computeIfAbsent(lane, _ -> new Word());
    }

    private long nowNs() {
        return self.host().monotonicNs();
    }
}
