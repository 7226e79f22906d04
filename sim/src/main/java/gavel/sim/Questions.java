package gavel.sim;

import gavel.core.Validator;
import gavel.core.log.LogArchive;
import gavel.core.tally.Results;
import gavel.node.api.AccountViews;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Ledger;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Sale;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Asks a core all that the routes ask it, under the conditions that they do. None of it may throw, and other checks judge the answers. */
final class Questions {
    private static final int SLOTS = 8;

    private Questions() {}

    static void ask(Validator validator, Sale sale) {
        var _ = validator.voting();
        var _ = validator.log().state();
        if (validator.self().active()) {
            read(validator, sale);
            validator.log().whenCurrent(_ -> read(validator, sale));
        }
    }

    private static void read(Validator validator, Sale sale) {
        Ledger ledger = validator.log().ledger();
        Digest auction = sale.id();
        var _ = Replies.Payouts.page(ledger, 0, Optional.empty());
        IntStream.range(0, ledger.accountCount()).forEach(account -> {
            var _ = AccountViews.info(validator, account);
            if (ledger.auction(auction).isPresent() || ledger.ended(auction).isPresent()) {
                var _ = ledger.keys(ledger.account(account), auction);
            }
        });
        ledger.accountsOf(validator.self().shard(), 0)
                .max()
                .ifPresent(newest -> validator.whenDepositsAreCounted(
                        OptionalInt.of(newest), _ -> AccountViews.balance(validator, newest)));
        LogArchive archive = validator.log().archive();
        var _ = archive.listing(auction);
        var _ = ledger.ended(auction).flatMap(archive::history);
        if (validator.results().published(auction).isPresent()) {
            List<Digest> slots =
                    sale.bids().stream().limit(SLOTS).map(Bid::slot).toList();
            var _ = validator
                    .results()
                    .pages(auction, 0, 0, sale.listing().lots().size() - 1, Results.MAX_PAGES);
            var _ = validator.results().fates(auction, slots);
            validator
                    .otherShards()
                    .search(auction, ledger.placements().of(auction).shards(), slots, _ -> {});
        }
    }
}
