package gavel.sim.check;

import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Rank;
import gavel.sim.cast.Bid;
import gavel.sim.check.NaiveTally.Copy;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which sets count, and from which rank. The cast makes one entry for each place in a set, so counting them is enough. */
final class NaiveSets {
    private final Map<Digest, Rank> ranks = new HashMap<>();
    private final Map<Digest, Digest> firstByCommit = new HashMap<>();

    /** @param cut the earliest copy of each well-signed slot */
    NaiveSets(List<Copy> cut) {
        for (Copy commit : cut) {
            Entries entry = commit.bid().entry();
            List<Copy> set = cut.stream()
                    .filter(copy -> entry.isCommit(0) && copy.bid().entry().tag(0) == entry.tag(0))
                    .toList();
            if (entry.isCommit(0) && set.size() == entry.commit(0).count() + 1) {
                Rank latest = set.stream()
                        .map(Copy::rank)
                        .max(Comparator.naturalOrder())
                        .orElseThrow();
                set.stream()
                        .map(Copy::bid)
                        .filter(bid -> bid.entry().isMember(0))
                        .forEach(member -> {
                            ranks.put(
                                    member.slot(),
                                    latest.ofMember(member.entry().memberIndex(0)));
                            if (member.entry().memberIndex(0) == 0) {
                                firstByCommit.put(commit.bid().slot(), member.slot());
                            }
                        });
            }
        }
    }

    boolean isIncomplete(Bid bid) {
        return bid.entry().isMember(0) && !ranks.containsKey(bid.slot());
    }

    Rank rank(Copy copy) {
        return ranks.getOrDefault(copy.bid().slot(), copy.rank());
    }

    /** The slot whose row is this one's fate. */
    Digest rowOf(Digest slot) {
        return firstByCommit.getOrDefault(slot, slot);
    }
}
