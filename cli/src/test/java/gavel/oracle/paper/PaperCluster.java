package gavel.oracle.paper;

import gavel.client.exchange.Imports;
import gavel.client.net.Reply;
import gavel.crypto.sign.VerifyingKey;
import gavel.oracle.history.Shown;
import gavel.oracle.play.Performance;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Own;
import gavel.protocol.roll.RollQuestion;
import gavel.protocol.roll.Schedule;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Settlement;
import gavel.protocol.tally.SlotFate;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Honest validators that share one real ledger, and answer a trader's requests at once. They set no limit on funds or room. */
final class PaperCluster {
    private static final Signers SIGNERS = new Signers();

    final Cluster cluster = SIGNERS.cluster;
    private final Ledger ledger = new Ledger(cluster);
    private final LongSupplier nowNs;
    private final SequencedMap<Digest, PaperLane> lanes = new LinkedHashMap<>();

    private final Map<Digest, SlotFate> fates = new HashMap<>();
    private final List<ProvedLot> results = new ArrayList<>();

    /** By the height of the log and the number of entries, since most steps change neither. */
    private final Map<String, List<Shown>> standing = new HashMap<>();

    PaperCluster(LongSupplier nowNs) {
        this.nowNs = nowNs;
    }

    void order(Instruction instruction) {
        Order.After content = new Order.After(ledger.height(), instruction);
        ledger.apply(List.of(Order.sign(cluster, SIGNERS.exchange, nowNs.getAsLong(), content)));
        ledger.unsettled()
                .forEach(auction -> lanes.computeIfAbsent(auction.id(), _ -> new PaperLane(SIGNERS, auction)));
    }

    AuctionInfo auction() {
        return info(latest());
    }

    List<Shown> standing() {
        return standing.computeIfAbsent(ledger.height() + " " + latest().size(), _ -> latest().standing());
    }

    void settle() {
        Certificate unchecked = new Certificate(List.of());
        ledger.apply(List.of(
                new Command.CloseShard(new CutProof(latest().auction().id(), 0, new Cut(List.of()), unchecked))));
        PaperLane.Tallied tallied = latest().tally();
        Result result = tallied.result();
        Certificate certificate = SIGNERS.certify(result.summary().statement(), nowNs.getAsLong());
        for (LotResult lot : result.lots()) {
            results.add(new ProvedLot(
                    result.summary(), certificate, lot, result.tree().path(results.size())));
        }
        tallied.pages()
                .map(page -> new ProvedRow(results.get(page.page().lot()), page))
                .forEach(proof -> proof.rowsUnder(result.summary())
                        .keySet()
                        .forEach(slot -> fates.put(slot, new SlotFate.Included(proof))));
        ledger.apply(List.of(new Command.Settle(new Settlement(
                new CertifiedResult(result, certificate),
                tallied.rows().charges().map(List::of),
                List.of(unchecked)))));
    }

    Reply answer(Asked asked) {
        long now = nowNs.getAsLong();
        return switch (asked.route()) {
            case "", "connection", "unwatch" -> new Reply(204, new byte[0], false);
            case "status" ->
                ok(new Status(cluster.id(), asked.validator(), 0, now, true, List.of(1, 2, 3), 1, ledger.height()));
            case "successor" -> ok(new Replies.Successor(Optional.empty(), Optional.empty()));
            case "handover" -> ok(new Replies.Handover(Optional.empty()));
            case "barred-keys" ->
                ok(Replies.BarredKey.of(ledger, Imports.key(asked.path().getLast())));
            case "auctions" ->
                ok(new Replies.Auctions(lanes.values().stream().map(this::info).toList(), Optional.empty()));
            case "one of auctions" ->
                ok(info(asked.subject().equals(Performance.NAME) ? latest() : lanes.get(asked.auction())));
            case "one of accounts" ->
                unlessRevoked(Pass.parse(asked.pass().orElseThrow()).key(), this::accountInfo);
            case "listing" -> ok(lanes.get(asked.auction()).auction().listing());
            case "entries" -> ok(lanes.get(asked.auction()).take(asked.entries(), now));
            case "receipts" -> ok(lanes.get(asked.auction()).receipts(asked.slots()));
            case "account-entries" -> {
                EntryQuestion question = Wire.decode(EntryQuestion.class, asked.body());
                yield unlessRevoked(
                        question.key(),
                        account -> lanes.get(asked.auction())
                                .list(question.body(), ledger.keys(account, asked.auction()), now));
            }
            case "roll", "watch" -> ok(extract(Wire.decode(RollQuestion.class, asked.body()), now));
            case "lots" -> ok(results.get(Integer.parseInt(asked.path().getLast())));
            case "fates" ->
                ok(new Replies.Fates(asked.slots().stream()
                        .map(slot -> fates.getOrDefault(slot, new SlotFate.Excluded()))
                        .toList()));
            default -> throw new UnsupportedOperationException("paper validators do not answer " + asked.path());
        };
    }

    private Extract extract(RollQuestion question, long now) {
        Optional<Own> own = question.signed()
                .flatMap(signed -> Own.of(
                        0,
                        ledger,
                        ledger.unsettled().stream()
                                .filter(Auction::hasLines)
                                .map(Auction::id)
                                .toList(),
                        signed.key()))
                .map(bare -> bare.with(
                        holding -> lanes.get(holding.cursor().auction()).chains(holding.keys())));
        List<Entries> news = own.stream()
                .flatMap(it -> it.holdings().stream())
                .map(holding -> question.wanted(own.orElseThrow().holdings()).contains(holding)
                        ? lanes.get(holding.cursor().auction())
                                .beyond(question.known(holding.cursor().auction()), holding)
                        : Entries.NONE)
                .toList();
        Schedule schedule = Schedule.of(ledger);
        MerkleTree tree = MerkleTree.of(List.of(question.asker(0).leaf(own)));
        return new Extract(0, schedule, own, news, tree.path(0), SIGNERS.certify(schedule.statement(tree.root()), now));
    }

    private PaperLane latest() {
        return lanes.lastEntry().getValue();
    }

    private Reply unlessRevoked(VerifyingKey key, Function<Account, Object> answer) {
        return ledger.isRevoked(key)
                ? new Reply(403, "the key is revoked".getBytes(StandardCharsets.UTF_8), false)
                : ok(answer.apply(ledger.account(key).orElseThrow()));
    }

    private AccountInfo accountInfo(Account account) {
        return new AccountInfo(
                Balance.of(account, Money.ZERO),
                ledger.unsettled().stream()
                        .filter(auction -> !ledger.keys(account, auction.id()).suspended())
                        .map(auction -> new AccountInfo.Admission(
                                auction.id(),
                                ledger.keys(account, auction.id()).key(),
                                Ended.unlessEmpty(auction.withdrawnLots()).map(List::size),
                                account.free()))
                        .toList());
    }

    private AuctionInfo info(PaperLane lane) {
        Auction auction = lane.auction();
        return AuctionInfo.of(ledger, auction.id());
    }

    private static Reply ok(Object value) {
        return new Reply(200, Wire.encode(value), false);
    }
}
