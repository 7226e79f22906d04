package gavel.cli.trade;

import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.former.OwnBid;
import gavel.client.former.UnknownBid;
import gavel.client.sheet.Report;
import gavel.protocol.Money;
import gavel.protocol.lane.Rank;
import gavel.wire.Digest;
import java.util.Optional;

/**
 * A bid in a table.
 *
 * @param amount empty if only another copy of the folder has it
 */
record BidRow(
        String lot,
        Optional<Money> amount,
        Money deposit,
        String reference,
        String state,
        Optional<Rank> rank,
        Digest slot) {
    static Report<BidRow> report(TableOptions table) {
        return new Report<BidRow>()
                .column("lot", BidRow::lot)
                .column("amount", BidRow::amount)
                .column("deposit", BidRow::deposit)
                .column("reference", BidRow::reference)
                .column("state", BidRow::state)
                .column("stamp", row -> row.rank().map(rank -> Words.stamp(rank.stampNs())))
                .column("slot", row -> table.slot(row.slot()));
    }

    static BidRow of(OwnBid bid, TableOptions table) {
        String state = table.isText() ? BidCommand.inWords(bid) : bid.describe();
        return new BidRow(
                bid.lot(), Optional.of(bid.amount()), bid.deposit(), bid.reference(), state, bid.rank(), bid.slot());
    }

    static BidRow of(UnknownBid bid) {
        return new BidRow(bid.lot(), Optional.empty(), bid.deposit(), "", bid.describe(), Optional.empty(), bid.slot());
    }
}
