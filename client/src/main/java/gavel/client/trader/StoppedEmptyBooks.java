package gavel.client.trader;

import gavel.client.Fate;
import gavel.client.Futures;
import gavel.protocol.bid.Entries;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An empty book that stops before its commit has still taken room for its one member. When there is none left for another,
 * the next try commits one of those instead, so no number of tries can keep an account's bids standing.
 */
record StoppedEmptyBooks(OwnAuction auction) {
    static boolean isMemberOfOne(Word word) {
        return word.isWithdrawal() && word.mark == Word.FILLER && word.entry.memberIndex(0) == 0;
    }

    /** The commit of the latest that validators have taken, if it would end every known bid. */
    Optional<Entries> commit() {
        // It is older than this request, so it may not end a bid that is unread.
        if (Survey.await(auction.survey.start(Survey.Depth.WHOLE)).shortfall().isPresent()) {
            return Optional.empty();
        }
        List<Word> members = auction.look(StoppedEmptyBooks::latestFirst);
        if (members.isEmpty()) {
            return Optional.empty();
        }
        List<Fate> fates = Futures.await(auction.sender.bidding().lookUp(Word.bytes(members)));
        return IntStream.range(0, members.size())
                .filter(i -> fates.get(i) instanceof Fate.Acknowledged)
                .mapToObj(members::get)
                .findFirst()
                .map(member ->
                        auction.look(_ -> auction.trader.sealing(auction.id).commitAlone(member.entry, auction.key())));
    }

    private static List<Word> latestFirst(View view) {
        long latestBid = view.lines()
                .filter(line -> line.liveBid().isPresent())
                .flatMap(line -> line.all().stream().filter(word -> !word.isWithdrawal()))
                .mapToLong(bid -> bid.precedence.revision())
                .max()
                .orElse(0);
        return view.present().sets().staged().stream()
                .filter(word -> isMemberOfOne(word) && !view.isVoid(word) && word.precedence.revision() > latestBid)
                .sorted(Comparator.comparing((Word word) -> word.precedence).reversed())
                .toList();
    }
}
