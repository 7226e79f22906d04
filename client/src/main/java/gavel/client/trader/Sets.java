package gavel.client.trader;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One listing's sets. A member is <i>staged</i>, and on no line, until validators have shown or receipted its commit and every
 * other member is known. So nothing that looks at lines can take part of a book for a bid, in any folder. From then on a member
 * is a word like any other, whose receipt is its commit's.
 */
final class Sets {
    private record Name(VerifyingKey key, long revision, long tag) {
        Name(Word word) {
            this(word.entry.key(0), word.precedence.revision(), word.precedence.tag());
        }
    }

    private final Map<Name, List<Word>> waiting = new HashMap<>();
    private final Map<Digest, Word> staged = new LinkedHashMap<>();
    private final Map<Digest, Word> commits = new HashMap<>();
    private final Map<Name, Word> unfulfilled = new HashMap<>();
    private final Map<Digest, List<Word>> membersByCommit = new HashMap<>();

    /** By their commits, the members of sets that are swept and not whole. */
    private final Map<Digest, List<Word>> parts = new HashMap<>();

    /** The staged member or the commit in this slot. */
    Optional<Word> in(Digest slot) {
        return Optional.ofNullable(staged.getOrDefault(slot, commits.get(slot)));
    }

    Collection<Word> staged() {
        return staged.values();
    }

    /** The staged members, set by set, but for the sets that their sender has given up. */
    Stream<List<Word>> uncommitted() {
        return waiting.values().stream()
                .filter(members -> !members.isEmpty()
                        && staged.containsKey(members.getFirst().slot)
                        && members.stream().noneMatch(Word::hasFailed));
    }

    /** One member of each such set that this folder sealed, and that reaches the lot. */
    Stream<Word> ownUncommitted(String lot) {
        return waiting.values().stream()
                .filter(members -> !members.isEmpty()
                        && members.getFirst().isOwn()
                        && !members.getFirst().hasFailed())
                .filter(members -> !members.getFirst().isInAPart()
                        || members.stream().anyMatch(member -> member.id.lot().equals(lot)))
                .map(List::getFirst);
    }

    Collection<Word> commits() {
        return commits.values();
    }

    /** None unless that is the slot of a commit whose set is whole. */
    List<Word> membersOf(Digest commit) {
        return membersByCommit.getOrDefault(commit, List.of());
    }

    /** The members of each book for some borders that is whole, and has its receipt. */
    Stream<List<Word>> borderBooks() {
        return membersByCommit.values().stream()
                .filter(members ->
                        members.getFirst().isInAPart() && members.getFirst().isProven());
    }

    /** Takes a new member or commit, and returns the members that are no longer staged. */
    List<Word> add(Word word) {
        Name name = new Name(word);
        List<Word> known = waiting.computeIfAbsent(name, _ -> new ArrayList<>());
        if (word.entry.isCommit(0)) {
            commits.put(word.slot, word);
            unfulfilled.put(name, word);
        } else {
            staged.put(word.slot, word);
            known.add(word);
        }
        Word commit = unfulfilled.get(name);
        return commit == null ? List.of() : release(name, commit, known);
    }

    /** Whether some commit's set is not whole. */
    boolean lacksMembers() {
        return !unfulfilled.isEmpty();
    }

    /** Those that are no longer staged, though their set may not be whole. */
    List<Word> knownMembersOf(Digest commit) {
        return parts.getOrDefault(commit, membersOf(commit));
    }

    /** Returns the members of committed sets below a book that counts. None can be taken for a bid, so they need not be whole. */
    List<Word> releaseBelow(Word book) {
        List<Word> released = staged.values().stream()
                .filter(member -> member.precedence.revision() < book.precedence.revision()
                        && member.entry.key(0).equals(book.entry.key(0))
                        && unfulfilled.containsKey(new Name(member)))
                .toList();
        for (Word member : released) {
            staged.remove(member.slot);
            member.countWith(Objects.requireNonNull(unfulfilled.get(new Name(member))));
            parts.computeIfAbsent(member.witness().slot, _ -> new ArrayList<>()).add(member);
        }
        return released;
    }

    /** Keeps only the commits of the sets below this revision, and of those whose members are buried. */
    void forget(long revision, Set<Digest> buried) {
        waiting.keySet().removeIf(name -> name.revision() < revision);
        staged.values().removeIf(member -> member.precedence.revision() < revision);
        for (Word commit : commits.values()) {
            if (commit.precedence.revision() < revision
                    || membersOf(commit.slot).stream().anyMatch(member -> buried.contains(member.slot))) {
                unfulfilled.put(new Name(commit), commit);
                membersByCommit.remove(commit.slot);
                parts.remove(commit.slot);
            }
        }
    }

    void remove(Word member) {
        if (staged.remove(member.slot) != null) {
            waiting.remove(new Name(member));
        }
    }

    private List<Word> release(Name name, Word commit, List<Word> known) {
        List<Word> members = commit
                .entry
                .commit(0)
                .members(
                        known.size() < commit.entry.commit(0).count()
                                ? new int[0]
                                : IntStream.range(0, known.size()).toArray(),
                        i -> known.get(i).entry.memberIndex(0),
                        i -> known.get(i).slot)
                .stream()
                .flatMap(indexes -> IntStream.of(indexes).mapToObj(known::get))
                .toList();
        if (!members.isEmpty()) {
            waiting.remove(name);
            unfulfilled.remove(name);
            membersByCommit.put(commit.slot, members);
            parts.remove(commit.slot);
            for (Word member : members) {
                staged.remove(member.slot);
                member.countWith(commit);
            }
        }
        return members;
    }
}
