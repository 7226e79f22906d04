package gavel.client.trader;

import gavel.client.trader.Holdings.Stake;
import gavel.protocol.bid.Precedence;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The funds that are set aside for a listing's books whose commits may still come. Validators hold nothing for those, and judge
 * each commit when it arrives. So that they can take it, the trader's machine keeps back enough for the largest to stand in
 * place of the present bids. That ends with a later book's commit, or when the sender gives the book up.
 *
 * @param superseded the lots on which a new book is about to override the rows of those for some borders
 */
record UncommittedBooks(Words listing, Predicate<String> superseded) {
    /** Beyond what the listing's bids hold. */
    BigInteger cents() {
        return rises(false)
                .reduce(BigInteger.ZERO, BigInteger::max)
                .add(rises(true).reduce(BigInteger.ZERO, BigInteger::add));
    }

    /** Those for some borders can all stand side by side. */
    private Stream<BigInteger> rises(boolean ofParts) {
        return listing.sets()
                .uncommitted()
                .filter(members -> members.getFirst().isInAPart() == ofParts
                        && !isSwept(members.getFirst(), listing.lines().books().stream()))
                .map(members -> centsIfCommitted(members)
                        .subtract(listing.holdings().cents())
                        .max(BigInteger.ZERO));
    }

    String advice() {
        return ". Another %s is kept for a book in %s that is not known to be committed: set a book there to free it"
                .formatted(
                        Funds.capped(cents()),
                        listing.terms().orElseThrow().listing().name());
    }

    private BigInteger centsIfCommitted(List<Word> members) {
        Precedence date = members.getFirst().precedence.date();
        Map<LineId, Word> tops = new HashMap<>();
        boolean isPart = members.getFirst().isInAPart();
        members.stream()
                .filter(member -> !(isPart && superseded.test(member.id.lot())))
                .filter(member ->
                        !member.isVoided() && !isSwept(member, listing.lines().sweeps(member.id.lot())))
                .forEach(member -> tops.put(member.id, member));
        Set<LineId> set = Set.copyOf(tops.keySet());
        listing.holdings()
                .possibleTops()
                .forEach((line, words) -> words.reversed().stream()
                        .filter(word -> (word.precedence.date().overrides(date) || (isPart && !set.contains(line)))
                                && (word.isProven() || !word.isWithdrawal()))
                        .forEach(later -> tops.put(line, later)));
        return listing.holdings()
                .centsOf(tops.values().stream().map(word -> new Stake(word.id.lot(), word.amount, word.deposit)));
    }

    private static boolean isSwept(Word member, Stream<Word> sweeps) {
        return sweeps.anyMatch(
                sweep -> sweep.isProven() && !sweep.isVoided() && sweep.precedence.overrides(member.precedence));
    }
}
