package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MerkleTree;
import java.util.List;
import java.util.Optional;

/**
 * All that one account has won in an auction, signed by a quorum of its shard.
 *
 * @param wins by lot. It is empty unless the leaf is the account's own
 */
public record ProvedWins(List<Win> wins, Leaf leaf, MerkleTree.Path path, Certificate certificate) {
    private static final Domain WINS = new Domain("wins");
    private static final Domain LEAF = new Domain("winner");
    private static final Domain STATEMENT = new Domain("winners");

    /**
     * One winner, and the word that no name between it and the next has won anything. Winners' names are public even in
     * a confidential auction, and the slots in the hash keep anyone from testing a guess at the rest.
     *
     * @param account empty in the first leaf
     * @param next empty in the last
     */
    public record Leaf(String account, String next, Digest wins) {
        static Leaf of(String account, String next, List<Win> wins) {
            return new Leaf(account, next, WINS.hash(new Held(wins)));
        }

        Digest digest() {
            return LEAF.hash(this);
        }
    }

    public record Held(List<Win> wins) {}

    public static Digest statement(Digest auction, Digest root) {
        return STATEMENT.hash(auction, root);
    }

    /** The cluster must be under the auction's placement. */
    public boolean verify(Cluster cluster, Digest auction, String account) {
        return statementFor(auction, account)
                .filter(statement -> Checks.certifies(cluster, cluster.shardOf(account), statement, certificate))
                .isPresent();
    }

    /** What the account's shard must have certified for these to be its wins. It is empty if nothing would do. */
    public Optional<Digest> statementFor(Digest auction, String account) {
        boolean isForIt = leaf.account().equals(account)
                ? leaf.equals(Leaf.of(account, leaf.next(), wins))
                : wins.isEmpty()
                        && leaf.account().compareTo(account) < 0
                        && (leaf.next().isEmpty() || account.compareTo(leaf.next()) < 0);
        return path.root(leaf.digest()).filter(_ -> isForIt).map(root -> statement(auction, root));
    }
}
