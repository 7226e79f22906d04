package gavel.oracle.play;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Progress;
import gavel.client.trader.Put;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Saved;
import gavel.client.trader.Slip;
import gavel.client.trader.Statement;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** A program that keeps one {@link Trader}. */
final class JavaDoor implements Door {
    private final Network network;
    private final Trader trader;

    JavaDoor(Path clusterFile, Path folder) {
        network = new Network(ClusterFile.read(clusterFile));
        trader = new Trader(network.client(), AccountFolder.open(folder));
    }

    @Override
    public Answer give(Call call) {
        Step.Command command = call.command();
        try {
            if (command.verb() == Step.Verb.RESEND) {
                trader.unfinished().forEach(auction -> trader.bids(auction).resend(Progress.NONE));
                return Answer.NONE;
            }
            Bids bids = trader.bids(call.listing());
            if (command.verb() == Step.Verb.LIST) {
                Statement statement = bids.statement(Progress.NONE);
                return answer(statement, statement.conclusion());
            }
            if (command.verb().puts()) {
                Saved saved = Futures.join(bids.put(request(command, call.slots()), Consent.NONE));
                return answer(saved, saved.conclusion());
            }
            Outcome outcome = bids.send(request(command, call.slots()), consent(command), Progress.NONE);
            return answer(outcome, outcome.conclusion());
        } catch (NothingSent e) {
            return Answer.nothingSent(2, e.getMessage());
        } catch (ClusterException e) {
            return Answer.nothingSent(e.isRefusal() ? 1 : 3, e.getMessage());
        } catch (RuntimeException e) {
            return new Answer(Answer.Verdict.CRASHED, List.of(), e.toString());
        }
    }

    @Override
    public void close() {
        network.close();
    }

    private static Answer answer(Object told, Outcome.Conclusion conclusion) {
        Answer read = Outcomes.read(Json.mapper().valueToTree(told));
        Answer.Verdict verdict = switch (conclusion) {
            case CONFIRMED -> Answer.Verdict.CONFIRMED;
            case NEEDS_ATTENTION -> Answer.Verdict.FAILED;
            case UNCONFIRMED -> Answer.Verdict.UNCONFIRMED;
        };
        return new Answer(verdict, read.bids(), read.words(), OptionalInt.of(verdict.ordinal()));
    }

    private static Consent consent(Step.Command command) {
        return new Consent(command.verb() == Step.Verb.ADD ? Set.of(Slip.Kind.FURTHER) : Set.of(), Set.of());
    }

    private static Request request(Step.Command command, Map<Row, String> slots) {
        Function<Row, BidName> name = row ->
                new BidName(slots.getOrDefault(row, ""), row.lot(), row.reference(), line(row), Optional.empty());
        Stream<Row> rows = command.rows().stream();
        return switch (command.verb()) {
            case PLACE, ADD -> new Request.Place(rows.map(JavaDoor::wish).toList());
            case PUT ->
                new Request.Puts(rows.map(row ->
                                row.ask().isPresent() ? Put.bid(wish(row)) : Put.withdrawal(row.lot(), line(row)))
                        .toList());
            case SET, PUT_BOOK -> new Request.Book(rows.map(JavaDoor::wish).toList());
            case SET_BORDER ->
                new Request.BorderBook(
                        Set.of(command.border()), rows.map(JavaDoor::wish).toList());
            case REPLACE ->
                new Request.Replace(
                        rows.map(row -> repricing(name.apply(row), wish(row))).toList());
            case WITHDRAW ->
                new Request.Withdraw(
                        rows.map(row -> described(name.apply(row), row)).toList());
            case AGAIN -> new Request.Again(List.of());
            case LIST, RESEND -> throw new IllegalArgumentException(command + " is no request");
        };
    }

    private static BidName described(BidName name, Row row) {
        return name.asking(
                stated(row.ask().price()).map(Performance::euros),
                stated(row.ask().megawatts()));
    }

    private static Repricing repricing(BidName name, Wish wish) {
        return new Repricing(name, wish.amount(), wish.quantity(), wish.deposit(), Map.of());
    }

    private static Wish wish(Row row) {
        return new Wish(
                row.lot(),
                Performance.euros(row.ask().price()),
                stated(row.ask().megawatts()),
                stated(row.deposit()).map(Performance::euros),
                row.reference(),
                line(row),
                Optional.empty());
    }

    private static String line(Row row) {
        return stated(row.line()).map(String::valueOf).orElse("");
    }

    private static Optional<Integer> stated(int number) {
        return Optional.of(number).filter(_ -> number > 0);
    }
}
