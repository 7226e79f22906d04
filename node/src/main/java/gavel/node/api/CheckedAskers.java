package gavel.node.api;

import gavel.protocol.api.EntryQuestion;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BiPredicate;

/**
 * Remembers the signatures of recent questions. An account signs the same words in each, and checking them costs more
 * than all the rest of an answer. It keeps hashes, so the time that a comparison takes gives no signature away. For one
 * thread.
 */
final class CheckedAskers {
    /** More than a day's 40,000 accounts, in 7 MB. */
    static final int MOST = 1 << 16;

    private static final Domain ASKER = new Domain("checked-asker");

    private final BiPredicate<Digest, EntryQuestion> check;
    private final SequencedSet<Digest> recent = new LinkedHashSet<>();

    CheckedAskers(BiPredicate<Digest, EntryQuestion> check) {
        this.check = check;
    }

    boolean isSigned(Digest auction, EntryQuestion question) {
        Digest asker = ASKER.hash(auction, question.key(), question.body().validator(), question.signature());
        if (!recent.contains(asker) && !check.test(auction, question)) {
            return false;
        }
        recent.addLast(asker);
        if (recent.size() > MOST) {
            recent.removeFirst();
        }
        return true;
    }
}
