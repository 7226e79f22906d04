package gavel.rehearsal.load;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Doubt;
import gavel.client.Fate;
import gavel.client.Reader;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow.Megawatts;
import gavel.protocol.tally.Status;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.record.BalanceRow;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.rehearsal.record.RevealedRow;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.BidRow;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one slice's part of a day's end from the cluster. What cannot be read is left out and logged, so that the record
 * is still written and its check names what is missing.
 */
final class Aftermath {
    private static final Logger LOG = LoggerFactory.getLogger(Aftermath.class);
    private static final Duration SETTLED_WITHIN = Duration.ofSeconds(30);
    private static final Duration READ_WITHIN = Duration.ofMinutes(10);
    /** The client has checked these refusals for itself. */
    private static final Set<String> CERTAIN =
            Set.of(Spellings.of(Reason.BAD_SIGNATURE), Spellings.of(Reason.BAD_PROOF));

    private final Client client;
    private final SigningKey exchange;
    private final Reader reader;
    private final Traders traders;
    private final DayClock clock;
    private final Map<String, String> ownNames = new HashMap<>();
    private final Set<String> otherNames = new HashSet<>();
    private final Set<Integer> shards = new TreeSet<>();

    Aftermath(Client client, SigningKey exchange, Slice slice, Traders traders, DayClock clock) {
        this.client = client;
        this.exchange = exchange;
        this.reader = client.reader().as(exchange);
        this.traders = traders;
        this.clock = clock;
        List<AccountRow> accounts = slice.workload().accounts();
        for (int account = 0; account < accounts.size(); account++) {
            String name = accounts.get(account).name();
            if (slice.accounts().get(account)) {
                ownNames.put(name, name);
                shards.add(traders.bidder(account).shard());
            } else {
                otherNames.add(name);
            }
        }
    }

    /** Asks, as a bidder would, what became of each row that has no receipt. */
    List<HistoryRow> finalAnswers(
            List<BidRow> bids, List<HistoryRow> history, SealedRows sealed, CertifiedResult result) {
        List<HistoryRow> answers = new ArrayList<>(history);
        IntStream.range(0, history.size())
                .filter(i -> !history.get(i).acknowledged()
                        && !CERTAIN.contains(history.get(i).reason()))
                .boxed()
                .collect(Collectors.groupingBy(
                        i -> traders.bidder(bids.get(i).account()).shard()))
                .forEach((shard, positions) -> {
                    Entries entries =
                            Entries.concat(positions.stream().map(sealed::sent).toList());
                    // Asked by slot alone, a reader would go on to every other shard.
                    Bidding bidding = client.bidding(result.auction(), clock.closeNs(), shard);
                    read("the fates of slots", bidding.fates(result.result().summary(), entries, exchange), READ_WITHIN)
                            .ifPresent(fates -> {
                                for (int i = 0; i < fates.size(); i++) {
                                    answers.set(
                                            positions.get(i), finalAnswer(history.get(positions.get(i)), fates.get(i)));
                                }
                            });
                });
        return answers;
    }

    /** The rows of this slice's shards, but for those of other slices' accounts. */
    List<RevealedRow> revealed(CertifiedResult result) {
        List<RevealedRow> rows = Collections.synchronizedList(new ArrayList<>());
        Set<String> divisible = result.result().lots().stream()
                .filter(lot -> lot.cleared().isPresent())
                .map(LotResult::lot)
                .collect(Collectors.toSet());
        for (int shard : shards) {
            CompletableFuture<Void> all = reader.rows(
                    result,
                    shard,
                    run -> run.stream()
                            .filter(row -> !otherNames.contains(row.account()))
                            .forEach(row -> rows.add(new RevealedRow(
                                    row.lot(),
                                    row.slot(),
                                    ownNames.getOrDefault(row.account(), row.account()),
                                    row.amount().map(Money::cents).orElse(RevealedRow.UNOPENED),
                                    row.deposit().cents(),
                                    clock.stampUs(row.rank().stampNs()),
                                    row.rank().toString(),
                                    RevealedRow.Status.valueOf(row.status().name()),
                                    row.megawatts().map(Megawatts::quantity).orElse(0),
                                    row.megawatts()
                                            .map(Megawatts::filled)
                                            .orElse(divisible.contains(row.lot()) ? 0 : RevealedRow.WHOLE)))));
            read("the revealed set", all.thenApply(_ -> true), READ_WITHIN);
        }
        return List.copyOf(rows);
    }

    /**
     * Reads one lot of a confidential auction as a stranger. The record has no place for what that shows, so a leak or a false
     * bulletin ends the rehearsal.
     */
    void requireConfidential(Digest auction, int position) {
        Reader stranger = client.reader();
        read("a lot", reader.lot(auction, position), READ_WITHIN).ifPresent(lot -> {
            var matches = stranger.bulletin(lot)
                    .thenCombine(reader.rows(lot), (shown, rows) -> shown.equals(Bulletin.of(rows)));
            if (!read("a bulletin", matches, READ_WITHIN).orElse(false)) {
                throw new IllegalStateException(lot.result().lot() + " has no bulletin that matches its rows");
            }
            if (read("a refusal", stranger.rows(lot).handle((_, failure) -> failure == null), READ_WITHIN)
                    .orElse(false)) {
                throw new IllegalStateException(
                        "a stranger has read the rows of " + lot.result().lot());
            }
        });
    }

    /** The balances once the auction is settled, or as they stand if it has no result. */
    List<BalanceRow> balances(Optional<CertifiedResult> result, Map<String, Long> earlierCharges) {
        Optional<Digest> settled = result.flatMap(
                        known -> read("the settlement", reader.end(known.auction()), SETTLED_WITHIN))
                .map(AuctionInfo::id);
        return shards.stream()
                .flatMap(shard -> read(
                        "the balances", reader.despite(new Doubt()).balances(exchange, settled, shard), READ_WITHIN)
                        .orElse(List.of())
                        .stream())
                .filter(balance -> ownNames.containsKey(balance.account()))
                .map(balance -> new BalanceRow(
                        balance.account(),
                        balance.free().cents(),
                        // The record says where the money is, and an overdraft is no money.
                        Math.min(balance.held().cents(), balance.funds().cents()),
                        balance.charged().cents() - earlierCharges.getOrDefault(balance.account(), 0L)))
                .toList();
    }

    private HistoryRow finalAnswer(HistoryRow row, Fate fate) {
        boolean incomplete =
                fate instanceof Fate.Revealed revealed && revealed.row().status() == Status.INCOMPLETE;
        if (fate.rank().isPresent() && !incomplete) {
            Rank rank = fate.rank().get();
            return new HistoryRow(
                    row.row(),
                    row.slot(),
                    row.sentUs(),
                    clock.nowUs(),
                    Answer.ACKNOWLEDGED,
                    HistoryRow.FROM_RESULT,
                    clock.stampUs(rank.stampNs()),
                    rank.toString());
        }
        return row.answer() == Answer.REFUSED
                ? row
                : new HistoryRow(row.row(), row.slot(), row.sentUs(), clock.nowUs(), Answer.REFUSED, "excluded", 0, "");
    }

    private static <T> Optional<T> read(String what, CompletableFuture<T> answer, Duration within) {
        try {
            return Optional.of(
                    answer.orTimeout(within.toSeconds(), TimeUnit.SECONDS).join());
        } catch (CompletionException e) {
            LOG.warn("cannot read {}: {}", what, String.valueOf(e.getCause()));
            return Optional.empty();
        }
    }
}
