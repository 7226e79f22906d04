package gavel.cli.daily;

import gavel.cli.LotColumns;
import gavel.cli.TableOptions;
import gavel.client.read.LotRows;
import gavel.client.read.WholeDay;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.Curtailment;
import gavel.sheet.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A file for each account that has a row in an auction, with what it won and is charged. It comes from one reading of the rows. */
final class AwardFiles {
    private record Won(
            String account, Listing.Lot lot, Money price, int mw, Money charge, Optional<Curtailment.Rest> rest) {}

    private AwardFiles() {}

    static void write(WholeDay day, AuctionInfo auction, Path folder) throws IOException {
        Set<String> accounts = ConcurrentHashMap.newKeySet();
        Map<String, List<Won>> byAccount = day.eachLot(lot -> {
                    lot.rows().forEach(row -> accounts.add(row.account()));
                    return won(lot, auction.capacity());
                })
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Won::account));
        // That of a row whose key belongs to no account.
        accounts.remove("");
        Report<Won> report = columns(!auction.capacity().curtailed().isEmpty()).exportOf(auction.id());
        Files.createDirectory(folder);
        accounts.parallelStream().forEach(account -> {
            try {
                Files.writeString(
                        folder.resolve(account + ".csv"),
                        TableOptions.BYTE_ORDER_MARK + report.csv(byAccount.getOrDefault(account, List.of())),
                        StandardOpenOption.CREATE_NEW);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static List<Won> won(LotRows lot, Capacity capacity) {
        Map<String, Integer> wonMw = lot.lot().isDivisible() ? lot.wonMw() : Map.of();
        Optional<Curtailment> cut = lot.result().curtailment(lot.lot(), capacity.curtailedMw(lot.position()));
        return lot.chargesByWinner().entrySet().stream()
                .map(charge -> {
                    int mw = wonMw.getOrDefault(charge.getKey(), 0);
                    return new Won(
                            charge.getKey(),
                            lot.lot(),
                            lot.result().price().orElseThrow(),
                            mw,
                            charge.getValue(),
                            cut.map(it -> it.of(mw)));
                })
                .toList();
    }

    private static Report<Won> columns(boolean isCurtailed) {
        Report<Won> report = new Report<Won>().column("lot", won -> won.lot().name());
        LotColumns.add(report, Won::lot);
        report.column("price", Won::price)
                .column(
                        "filled",
                        won -> Optional.of(won.mw()).filter(_ -> won.lot().isDivisible()))
                .column("charge", Won::charge);
        if (isCurtailed) {
            report.column(
                            "left",
                            won -> Optional.of(won.rest()
                                            .map(Curtailment.Rest::leftMw)
                                            .orElse(won.mw()))
                                    .filter(_ -> won.lot().isDivisible()))
                    .column(
                            "refunded",
                            won -> won.rest().map(Curtailment.Rest::refund).orElse(Money.ZERO));
        }
        return report;
    }
}
