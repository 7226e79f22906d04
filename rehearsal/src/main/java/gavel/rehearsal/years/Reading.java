package gavel.rehearsal.years;

import gavel.client.Client;
import gavel.client.Reader;
import gavel.protocol.Cluster;
import gavel.protocol.opening.LotShares;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All that a reader can verify of one lot, less the slots and ranks, which differ from one auction to the next.
 *
 * @param openedCents what a quorum's shares open to, the reserve included
 */
record Reading(String result, List<String> rows, List<Long> openedCents) {
    static List<Reading> ofAllLots(Client client, Digest auction) {
        return IntStream.range(0, Trading.LOTS)
                .mapToObj(lot -> of(client, auction, lot))
                .toList();
    }

    private static Reading of(Client client, Digest auction, int lot) {
        Reader reader = client.reader();
        ProvedLot proved = reader.lot(auction, lot).join();
        List<RevealedRow> rows = reader.rows(proved).join();
        List<Long> opened = new ArrayList<>();
        for (int shard = 0; shard < client.cluster().shards(); shard++) {
            for (int page = 0; page < Page.count(rowsIn(shard, rows)); page++) {
                Arrays.stream(open(client, auction, lot, shard, page)).forEach(opened::add);
            }
        }
        LotResult result = proved.result();
        return new Reading(
                result.reserve() + " " + result.winner().map(won -> won.account() + " " + won.amount()),
                rows.stream()
                        .map(row -> row.account() + " " + row.amount() + " " + row.deposit() + " " + row.status())
                        .sorted()
                        .toList(),
                opened.stream().sorted().toList());
    }

    private static int rowsIn(int shard, List<RevealedRow> rows) {
        return (int) rows.stream().filter(row -> row.rank().shard() == shard).count();
    }

    private static long[] open(Client client, Digest auction, int lot, int shard, int page) {
        Cluster cluster = client.cluster();
        return LotShares.open(
                cluster,
                IntStream.rangeClosed(1, cluster.quorum())
                        .mapToObj(validator -> client.reader()
                                .shares(validator, shard, auction, lot, page)
                                .join())
                        .toList());
    }
}
