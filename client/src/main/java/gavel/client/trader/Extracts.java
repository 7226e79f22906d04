package gavel.client.trader;

import gavel.client.Futures;
import gavel.client.clock.Moment;
import gavel.client.read.RollReader;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Own;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Gets the account's {@link Extract}s, and takes the auctions and the admissions from them. Thread-safe. */
record Extracts(Trader trader) {
    /** In an answer that somebody waits for. A folder that may lack more leaves it to a search, which sends only what it does lack. */
    static final int FEW = 1_024;

    /**
     * One that has verified, and shows the account.
     *
     * @param question has the cursors that its entries follow
     * @param isPushed whether it came unasked
     */
    record Shown(Extract extract, RollQuestion question, boolean isPushed) {
        /** Whether it covers that auction, and leaves nothing to a search in any. */
        boolean hasAllOf(Digest auction) {
            return extract.holding(auction).isPresent()
                    && question.wanted(extract.holdings()).equals(extract.holdings());
        }
    }

    /** One that was read to choose an auction, and can serve a request that was given before that. However slowly it came, another would be no quicker. */
    record Ahead(Shown shown, Moment asked, Moment came) {
        private static final Duration FRESH = Duration.ofSeconds(1);

        boolean serves(Moment given, Digest auction) {
            Moment now = Moment.now();
            return !given.until(asked).isNegative()
                    && asked.runsTo(now)
                    && came.until(now).compareTo(FRESH) < 0
                    && shown.hasAllOf(auction);
        }
    }

    /** It opens no store, so it asks for all entries. */
    Optional<Ahead> readAhead() {
        trader.client.rolls().expect(trader.catalogue.all());
        return Futures.join(trader.client
                        .rolls()
                        .read(new RollReader.Holder(trader.name(), trader.keys.likeliest(), List.of(), FEW)))
                .filter(answer -> hear(answer.extract()))
                .map(answer ->
                        new Ahead(new Shown(answer.extract(), answer.question(), false), answer.asked(), Moment.now()));
    }

    /** Takes its entries in each of these auctions that is unsettled, or else asks a quorum for them. Says whether the folder now has all. */
    boolean keep(List<AuctionInfo> auctions, Optional<Shown> shown) {
        boolean whole = shown.isPresent();
        for (AuctionInfo auction : auctions) {
            if (!auction.hasEnded()) {
                whole &= trader.auction(auction.id())
                        .survey
                        .take(shown)
                        .shortfall()
                        .isEmpty();
                trader.stores.of(auction.id()).keepLearnt();
            }
        }
        return whole;
    }

    /** A book that it has just sent comes back in the extract too, so that reading it back takes no search of the whole history. */
    Optional<Shown> read(Digest auction) {
        int added = trader.stores.look(() -> trader.stores.of(auction).words().addedSinceCursor());
        return read(added < Limits.EXTRACT_ENTRIES - FEW ? FEW + added : FEW);
    }

    /** One that was signed after this call, unless none comes soon or the likeliest key may not read. */
    Optional<Shown> read(int mostEntries) {
        return Futures.join(trader.client.rolls().read(holder(mostEntries)))
                .filter(answer -> hear(answer.extract()))
                .map(answer -> new Shown(answer.extract(), answer.question(), false));
    }

    RollReader.Holder holder(int mostEntries) {
        List<Cursor> known = mostEntries == 0
                ? List.of()
                : trader.catalogue.admitted().admissions().stream()
                        .map(AccountInfo.Admission::auction)
                        .map(id -> trader.stores.look(
                                () -> trader.stores.of(id).words().cursor()))
                        .toList();
        return new RollReader.Holder(trader.name(), trader.keys.likeliest(), known, mostEntries);
    }

    /**
     * Like {@link #hear}. But a push may have been held back, and be older than what any process has put in the folder. Auctions only
     * go forward there and admissions do not, so if those differ it asks anew.
     */
    boolean hearPushed(Extract extract) {
        return hearAuctions(extract)
                .filter(account -> trader.catalogue.hearIfKnown(account) || read(0).isPresent())
                .isPresent();
    }

    /** Says whether it shows the account, and the catalogue now has every auction. */
    private boolean hear(Extract extract) {
        Optional<AccountInfo> account = hearAuctions(extract);
        account.ifPresent(trader.catalogue::hear);
        trader.letGoOfPast();
        return account.isPresent();
    }

    private Optional<AccountInfo> hearAuctions(Extract extract) {
        Optional<AccountInfo> account = extract.own()
                .map(Own::account)
                .filter(info -> info.balance().account().equals(trader.name()))
                .filter(_ -> trader.catalogue.hear(extract.schedule()));
        return account;
    }
}
