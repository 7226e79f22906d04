package gavel.protocol.tally;

import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One shard's winners by name, in a tree that proves to any account of that shard what it has won, and that this is all.
 * A trader so reads about a kilobyte in place of the whole result. Immutable.
 */
public final class Winners {
    /** One account's win. */
    public record Named(String account, Win win) {}

    private final Digest auction;
    private final Map<String, List<Win>> byAccount = new HashMap<>(Map.of("", List.of()));
    private final List<String> names;
    private final List<ProvedWins.Leaf> leaves = new ArrayList<>();
    private final MerkleTree tree;

    /** @param divisible what the shard's accounts have won of the divisible lots, in any number of parts */
    public Winners(Result result, Predicate<String> isInShard, List<List<Named>> divisible) {
        this.auction = result.auction();
        for (int lot = 0; lot < result.lots().size(); lot++) {
            Offer offer = result.lots().get(lot).winner().orElse(null);
            if (offer != null && isInShard.test(offer.account())) {
                Win.Bid bid = new Win.Bid(offer.slot(), offer.amount(), 0, 0);
                add(new Named(offer.account(), new Win(lot, offer.amount(), 0, List.of(bid))));
            }
        }
        divisible.forEach(part -> part.forEach(this::add));
        byAccount.replaceAll((_, wins) ->
                wins.stream().sorted(Comparator.comparingInt(Win::lot)).toList());
        this.names = byAccount.keySet().stream().sorted().toList();
        for (int at = 0; at < names.size(); at++) {
            leaves.add(ProvedWins.Leaf.of(
                    names.get(at), at + 1 < names.size() ? names.get(at + 1) : "", wins(names.get(at))));
        }
        this.tree = MerkleTree.of(leaves.stream().map(ProvedWins.Leaf::digest).toList());
    }

    public Digest root() {
        return tree.root();
    }

    /** What the shard signs. */
    public Digest statement() {
        return ProvedWins.statement(auction, tree.root());
    }

    public ProvedWins prove(String account, Certificate certificate) {
        int found = Collections.binarySearch(names, account);
        int at = found >= 0 ? found : -found - 2;
        return new ProvedWins(wins(account), leaves.get(at), tree.path(at), certificate);
    }

    private List<Win> wins(String account) {
        return byAccount.getOrDefault(account, List.of());
    }

    private void add(Named named) {
        byAccount.computeIfAbsent(named.account(), _ -> new ArrayList<>()).add(named.win());
    }
}
