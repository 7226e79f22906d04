package gavel.client.trader;

import gavel.protocol.bid.Link;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The bids that a false {@link Link} keeps from opening, with all that would open through them. Only a program with the account's
 * key can make one. A link names a position, so a copy of the bid in another lane may open all the same.
 */
final class FalseLinks {
    // By the position that a receipt gives, or that a link names.
    private final Map<Long, Word> targets = new HashMap<>();
    private final Map<Long, List<Fact.Found>> linkers = new HashMap<>();

    private final Set<Word> cutOff = new HashSet<>();

    /** The positions that those link to. */
    private final Set<Long> behind = new HashSet<>();

    /** By a commit's slot, the index down from which its members may not open, or -1. Several threads may fill it in. */
    private final Map<Digest, Integer> breaks = new ConcurrentHashMap<>();

    boolean cutsOff(Word bid) {
        boolean isMember = bid.isInSet() && !bid.isCommit() && !bid.isWithdrawal();
        return isMember
                ? bid.entry.memberIndex(0) <= breaks.computeIfAbsent(bid.witness().slot, _ -> breakBelow(bid.witness()))
                : cutOff.contains(bid);
    }

    /** Takes an entry that was sealed elsewhere. */
    void add(Word word, Fact.Found found) {
        if (word.isInSet()) {
            word.linked = found.linked().or(() -> word.linked);
            breaks.clear();
        } else if (found.entry().hasLink(0)
                && found.entry().link(0).position() != Link.NO_POSITION
                && !found.lackedKey()) {
            long position = found.entry().link(0).position();
            Word target = targets.get(position);
            if (target == null) {
                linkers.computeIfAbsent(position, _ -> new ArrayList<>(1)).add(found);
            } else {
                check(found, target);
            }
        }
    }

    void add(Word bid, Receipt receipt) {
        if (!bid.isInSet() && !bid.isWithdrawal()) {
            long position = Link.position(receipt.rank().lane(), receipt.place());
            targets.put(position, bid);
            linkers.getOrDefault(position, List.of()).forEach(linker -> check(linker, bid));
            linkers.remove(position);
            if (behind.contains(position)) {
                cutOff(bid);
            }
        }
    }

    /** A link to one of these is checked once its receipt is added again. */
    void forget(Set<Digest> slots) {
        targets.values().removeIf(word -> slots.contains(word.slot));
    }

    private static int breakBelow(Word commit) {
        Word linker = commit;
        for (Word member : commit.listing.sets().membersOf(commit.slot).reversed()) {
            if (!member.isWithdrawal()) {
                if (linker.linked
                        .filter(key -> !member.entry.open(0, key).isOpen())
                        .isPresent()) {
                    return member.entry.memberIndex(0);
                }
                linker = member;
            }
        }
        return -1;
    }

    /** One that the key cannot read may not link to one that it can, so it is taken for one that does not open. */
    private void check(Fact.Found linker, Word target) {
        boolean isFalse = linker.linked()
                .map(key -> !target.entry.open(0, key).isOpen())
                .orElseGet(() -> linker.amount().isEmpty() && target.amount.isPresent());
        if (isFalse && linker.entry().key(0).equals(target.entry.key(0))) {
            cutOff(target);
        }
    }

    private void cutOff(Word first) {
        Word bid = first;
        while (bid != null && bid.entry.key(0).equals(first.entry.key(0)) && cutOff.add(bid) && bid.entry.hasLink(0)) {
            behind.add(bid.entry.link(0).position());
            bid = targets.get(bid.entry.link(0).position());
        }
    }
}
