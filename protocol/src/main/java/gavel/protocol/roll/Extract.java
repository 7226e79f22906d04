package gavel.protocol.roll;

import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One asker's part of a roll. Each signer has counted all that it had acked or locked when the call reached it, so an extract that
 * verifies reflects every receipt and every order that was confirmed before the question, and before {@link #throughNs}.
 *
 * @param own absent if the question named no key, or one that may read no account
 * @param news for each holding, the entries beyond the asker's cursor, or none if they are not {@link RollQuestion#wanted wanted}
 */
public record Extract(
        long serial,
        Schedule schedule,
        Optional<Own> own,
        List<Entries> news,
        MerkleTree.Path path,
        Certificate certificate) {

    public List<Own.Holding> holdings() {
        return own.map(Own::holdings).orElse(List.of());
    }

    public Optional<Own.Holding> holding(Digest auction) {
        return holdings().stream()
                .filter(it -> it.cursor().auction().equals(auction))
                .findFirst();
    }

    /** Of an auction in which it has a holding. */
    public Entries newsIn(Digest auction) {
        return news.get(holdings().indexOf(holding(auction).orElseThrow()));
    }

    /** What the certificate must be for. It is empty if the rest does not answer the question. */
    public Optional<Digest> statement(RollQuestion question) {
        List<Own.Holding> holdings = holdings();
        List<Own.Holding> wanted = question.wanted(holdings);
        boolean whole = news.size() == holdings.size()
                && IntStream.range(0, news.size())
                        .allMatch(i -> wanted.contains(holdings.get(i))
                                ? follows(question, holdings.get(i).cursor(), news.get(i))
                                : news.get(i).count() == 0);
        return whole ? path.root(question.asker(serial).leaf(own)).map(schedule::statement) : Optional.empty();
    }

    public boolean verify(Cluster cluster, int shard, RollQuestion question) {
        return statement(question)
                .filter(statement -> Checks.certifies(cluster, shard, statement, certificate))
                .isPresent();
    }

    /** The earliest signer's time. Any one of them may be the only honest one that knows of some receipt. */
    public long throughNs() {
        return certificate.votes().stream().mapToLong(Vote::timeNs).min().orElse(0);
    }

    private static boolean follows(RollQuestion question, Cursor cursor, Entries news) {
        return cursor.follows(question.known(cursor.auction()), news);
    }
}
