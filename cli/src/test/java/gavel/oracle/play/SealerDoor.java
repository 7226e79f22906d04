package gavel.oracle.play;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.legacy.EarlierSealer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Bids on a line, or with none, or withdraws a lot. It seals what the TypeScript client would without a read,
 * or for the reference {@code undated}, without a clock. */
record SealerDoor(Path clusterFile, Path folder) implements Door {
    @Override
    public Answer give(Call call) {
        Step.Command command = call.command();
        try (Network network = new Network(ClusterFile.read(clusterFile))) {
            Client client = network.client();
            AuctionInfo auction = Futures.await(client.reader().auction(Performance.NAME));
            Bidding bidding = client.bidding(auction.id(), auction.closeNs(), 0);
            Fate fate = Futures.join(bidding.send(seal(bidding, command.rows().getFirst()))
                    .getFirst()
                    .completeOnTimeout(new Fate.Unknown(), Futures.PATIENCE.toSeconds(), TimeUnit.SECONDS));
            return switch (fate) {
                case Fate.Acknowledged _ -> new Answer(Answer.Verdict.CONFIRMED, List.of(), "");
                case Fate.Refused(Reason reason) -> new Answer(Answer.Verdict.FAILED, List.of(), reason.name());
                default -> new Answer(Answer.Verdict.UNCONFIRMED, List.of(), "");
            };
        }
    }

    private Entries seal(Bidding bidding, Row row) {
        Sealer.Bidder bidder =
                new Sealer.Bidder(AccountFolder.open(folder).keys().getFirst(), 0);
        int lot = Row.LOTS.indexOf(row.lot());
        Money amount = Performance.euros(row.ask().price());
        Money deposit = Performance.euros(Performance.DEPOSIT);
        if (row.reference().equals(Row.UNDATED)) {
            Sealer.Value bid =
                    Sealer.Value.bid(bidder, lot, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK, amount, deposit);
            return new EarlierSealer(bidding.sealer()).plain(List.of(bid), new SecureRandom());
        }
        Revision now = Futures.await(bidding.revision());
        if (row.ask().isPresent() && row.line() == 0) {
            SecureRandom random = new SecureRandom();
            Line ofItsOwn = new Line(random.nextLong(), random.nextLong());
            return bidding.sealer()
                    .sealWriteOnly(
                            List.of(Sealer.Value.bid(bidder, lot, ofItsOwn, now, Entries.NO_MARK, amount, deposit)),
                            random);
        }
        Sealer.Value value = row.ask().isPresent()
                ? Sealer.Value.bid(bidder, lot, Line.numbered(row.line()), now, Entries.NO_MARK, amount, deposit)
                : Sealer.Value.withdrawal(bidder, lot, Line.FIRST, now, Entries.NO_MARK)
                        .with(Scope.SWEEP);
        return bidding.sealer().seal(List.of(value), new SecureRandom());
    }
}
