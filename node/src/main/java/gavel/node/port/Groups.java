package gavel.node.port;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;

/** A set whose members are grouped by a key, so that the largest group can be made to give way. */
final class Groups<M> {
    private final Map<Object, Group> byKey = new HashMap<>();
    private final Map<M, Group> byMember = new HashMap<>();
    /** Of groups of one size, the one that has been unchanged for longest is first. */
    private final NavigableSet<Group> largestFirst = new TreeSet<>(
            Comparator.<Group>comparingInt(group -> -group.members.size()).thenComparingLong(group -> group.changed));

    private long changes;

    private final class Group {
        final Object key;
        final SequencedSet<M> members = new LinkedHashSet<>();
        long changed = changes++;

        Group(Object key) {
            this.key = key;
        }
    }

    int size() {
        return byMember.size();
    }

    boolean contains(M member) {
        return byMember.containsKey(member);
    }

    /** Adds a member that is in no group, and returns the size of its group. */
    int add(Object key, M member) {
        Group group = byKey.computeIfAbsent(key, Group::new);
        largestFirst.remove(group);
        group.members.add(member);
        byMember.put(member, group);
        refile(group);
        return group.members.size();
    }

    boolean remove(M member) {
        Group group = byMember.remove(member);
        if (group == null) {
            return false;
        }
        largestFirst.remove(group);
        group.members.remove(member);
        refile(group);
        return true;
    }

    M removeOldestOf(Object key) {
        M oldest = Objects.requireNonNull(byKey.get(key)).members.getFirst();
        remove(oldest);
        return oldest;
    }

    int largestSize() {
        return largestFirst.getFirst().members.size();
    }

    M removeOldestOfLargest() {
        return removeOldestOf(largestFirst.getFirst().key);
    }

    private void refile(Group group) {
        if (group.members.isEmpty()) {
            byKey.remove(group.key);
        } else {
            group.changed = changes++;
            largestFirst.add(group);
        }
    }
}
