package gavel.protocol.roll;

import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.protocol.bid.Entries;
import java.util.stream.IntStream;
import gavel.protocol.api.Limits;
import java.util.List;
import gavel.wire.MerkleTree;
import java.util.Optional;
import gavel.protocol.quorum.Vote;

/**
 * One asker's part of a roll. Each signer has counted all that it had acked or locked when the call reached it, so an extract that
 * verifies reflects every receipt and every order that was confirmed before the question, and before {@link #throughNs}.
 *
 * @param own absent if the question named no key, or one that may read no account
 * @param news for each holding, the entries beyond the asker's cursor, or none if they are {@link #isTooMany too many}
 */
public record Extract(
        long serial,
        Schedule schedule,
        Optional<Own> own,
        List<Entries> news,
        MerkleTree.Path path,
        Certificate certificate) {

    /** Such a backlog is left to a search, which can leave out what the asker has sent itself or does not need. */
    public static boolean isTooMany(long entries) {
        return entries > Limits.OWN_ENTRIES;
    }

    public List<Own.Holding> holdings() {
        return own.map(Own::holdings).orElse(List.of());
    }

    /**
     * What the certificate must be for. It is empty if the rest does not answer the question.
     *
     * @param known the question's cursors, as earlier extracts for it have moved them
     */
    public Optional<Digest> statement(RollQuestion question, List<Cursor> known) {
        List<Own.Holding> holdings = holdings();
        boolean whole = news.size() == holdings.size()
                && IntStream.range(0, news.size()).allMatch(i -> isWhole(holdings.get(i).cursor(), news.get(i), known));
        return whole ? path.root(question.asker(serial).leaf(own)).map(schedule::statement) : Optional.empty();
    }

    public boolean verify(Cluster cluster, int shard, RollQuestion question, List<Cursor> known) {
        return statement(question, known)
                .filter(statement -> Checks.certifies(cluster, shard, statement, certificate))
                .isPresent();
    }

    /** The earliest signer's time. Any one of them may be the only honest one that knows of some receipt. */
    public long throughNs() {
        return certificate.votes().stream().mapToLong(Vote::timeNs).min().orElse(0);
    }

    /** The cursors that the next extract for the same question goes on from. */
    public List<Cursor> after(List<Cursor> known) {
        return holdings().stream()
                .map(holding -> Cursor.among(known, holding.cursor().auction()).plus(holding.cursor()))
                .toList();
    }

    private static boolean isWhole(Cursor cursor, Entries news, List<Cursor> known) {
        Cursor before = Cursor.among(known, cursor.auction());
        return isTooMany(cursor.beyond(before)) ? news.count() == 0 : cursor.follows(before, news);
    }
}
