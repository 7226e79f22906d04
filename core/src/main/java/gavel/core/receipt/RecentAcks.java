package gavel.core.receipt;

import gavel.protocol.lane.Acks;
import gavel.protocol.lane.BatchId;
import gavel.protocol.quorum.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Each validator's acks of the last second or so, which is when most copies of a bid come. None is verified. */
final class RecentAcks {
    private static final int ACKS_PER_VALIDATOR = 1024;

    /** A record's ack follows the aim's within so many ticks, if there is one. */
    private static final int TICKS_AFTER_THE_FIRST = 2;

    private record Heard(Acks acks, long atNs) {}

    private static final class FromOne {
        final Deque<Heard> ticks = new ArrayDeque<>();

        /** An empty tick counts as one. */
        int acks;

        /** Oldest first. */
        Iterator<Acks> since(long sinceNs) {
            List<Acks> newest = new ArrayList<>();
            for (Heard heard : ticks.reversed()) {
                if (heard.atNs() - sinceNs < 0) {
                    break;
                }
                newest.add(heard.acks());
            }
            return newest.reversed().iterator();
        }
    }

    private final Map<Integer, FromOne> byValidator = new TreeMap<>();

    void add(int validator, Acks acks, long nowNs) {
        FromOne from = byValidator.computeIfAbsent(validator, _ -> new FromOne());
        from.ticks.addLast(new Heard(acks, nowNs));
        from.acks += acks.count() + 1;
        while (from.acks > ACKS_PER_VALIDATOR) {
            from.acks -= from.ticks.removeFirst().acks().count() + 1;
        }
    }

    /** Gives the stamp and the vote of each validator's first acks of a batch, among those heard since it arrived. */
    void find(BatchId batch, long arrivedNs, BiConsumer<Long, Vote> each) {
        byValidator.forEach((validator, from) -> {
            int left = Integer.MAX_VALUE;
            for (Iterator<Acks> ticks = from.since(arrivedNs); ticks.hasNext() && left >= 0; left--) {
                Acks acks = ticks.next();
                for (int i = 0; i < acks.count(); i++) {
                    if (acks.number(i) == batch.number()
                            && acks.owner(i) == batch.lane().owner()
                            && acks.ack(i).claim().lane().equals(batch.lane())) {
                        left = Math.min(left, TICKS_AFTER_THE_FIRST);
                        each.accept(acks.ack(i).claim().stampNs(), acks.vote(validator, acks.ack(i)));
                    }
                }
            }
        });
    }
}
